//! Checks every wallet's account list in one pass and without a record per wallet (`journal/auditor-scan.md`).
//!
//! A wallet's **links** are its `last_account` and the `previous_account` of each of its accounts. Its **targets** are
//! the ids of its accounts, and `NONE`. If every `previous_account` is `NONE` or below its account's id, the list is
//! right exactly if the two multisets are equal. Each multiset is the set of roots of a polynomial, and the two
//! polynomials are compared at random points.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use crate::records::NONE;

const PRIME: u64 = (1 << 61) - 1;
/// The wallets that share one pair of polynomials. With 1,024 assets these have a degree of about 2^22, so two that
/// differ agree at a point with a probability of 2^-39, and at both points with 2^-78.
const GROUP_LENGTH: u32 = 4096;

/// The values of one polynomial at both points.
type Evaluations = [u64; 2];

#[derive(Clone, Copy)]
struct Group {
    links: Evaluations,
    targets: Evaluations,
}

pub struct AccountLists {
    points: [u64; 2],
    groups: Vec<Group>,
}

/// The factors and the result are below `PRIME`.
#[inline]
fn multiply_residues(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    reduce_sum((product as u64 & PRIME) + (product >> 61) as u64)
}

/// `sum` is below twice `PRIME`.
#[inline]
fn reduce_sum(sum: u64) -> u64 {
    sum.min(sum.wrapping_sub(PRIME))
}

#[inline]
fn add_root(evaluations: &mut Evaluations, points: [u64; 2], wallet: u32, account: u32) {
    let element = u64::from(wallet % GROUP_LENGTH) << 32 | u64::from(account);
    for (value, point) in evaluations.iter_mut().zip(points) {
        *value = multiply_residues(*value, reduce_sum(point + element));
    }
}

impl AccountLists {
    pub fn with_random_points() -> Self {
        let state = RandomState::new();
        Self { points: [0, 1].map(|index| state.hash_one(index) % PRIME), groups: Vec::new() }
    }

    /// Takes the wallets by ascending id, from 0.
    #[inline]
    pub fn add_wallet(&mut self, wallet: u32, last_account: u32) {
        if wallet.is_multiple_of(GROUP_LENGTH) {
            self.groups.push(Group { links: [1; 2], targets: [1; 2] });
        }
        self.add_account(wallet, NONE, last_account);
    }

    /// `wallet` has been added, and `previous_account` is `NONE` or below `account`.
    #[inline]
    pub fn add_account(&mut self, wallet: u32, account: u32, previous_account: u32) {
        let group = &mut self.groups[(wallet / GROUP_LENGTH) as usize];
        add_root(&mut group.links, self.points, wallet, previous_account);
        add_root(&mut group.targets, self.points, wallet, account);
    }

    /// Returns a range of ids that includes a wallet whose list is wrong.
    pub fn find_wrong_wallets(&self) -> Option<Range<u32>> {
        let index = self.groups.iter().position(|group| group.links != group.targets)? as u32;
        Some(index * GROUP_LENGTH..(index + 1) * GROUP_LENGTH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_equal_those_of_wide_integers() {
        let values = [0, 1, 2, 1 << 32, (1 << 60) + 12_345, PRIME - 2, PRIME - 1];
        for (left, right) in values.into_iter().flat_map(|left| values.map(|right| (left, right))) {
            let expected = u128::from(left) * u128::from(right) % u128::from(PRIME);
            assert_eq!(u128::from(multiply_residues(left, right)), expected, "{left} * {right}");
        }
    }

    /// Enumerates every owner and link of four accounts of two wallets.
    #[test]
    fn verdict_equals_that_of_a_walk_over_each_list() {
        let to_link = |digit: u32| digit.wrapping_sub(1);
        let mut valid_count = 0;
        for mut digits in 0..(5 * 5) * (2 * 3 * 4) * 16 {
            let mut take_digit = |radix: u32| {
                let digit = digits % radix;
                digits /= radix;
                digit
            };
            let last_accounts = [(); 2].map(|()| to_link(take_digit(5)));
            let accounts = [0, 1, 2, 3].map(|id| (take_digit(2), to_link(take_digit(id + 1))));
            let mut lists = AccountLists::with_random_points();
            (0..).zip(last_accounts).for_each(|(wallet, last)| lists.add_wallet(wallet, last));
            let (mut latest_accounts, mut is_valid) = ([NONE; 2], true);
            for (id, (wallet, previous_account)) in (0..).zip(accounts) {
                lists.add_account(wallet, id, previous_account);
                is_valid &= std::mem::replace(&mut latest_accounts[wallet as usize], id) == previous_account;
            }
            is_valid &= latest_accounts == last_accounts;
            assert_eq!(lists.find_wrong_wallets().is_none(), is_valid, "{last_accounts:?}, {accounts:?}");
            valid_count += u32::from(is_valid);
        }
        assert_eq!(valid_count, 16);
    }

    #[test]
    fn link_to_the_same_offset_of_another_group_is_detected() {
        let mut lists = AccountLists::with_random_points();
        (0..=GROUP_LENGTH).for_each(|wallet| lists.add_wallet(wallet, if wallet == 0 { 0 } else { NONE }));
        lists.add_account(GROUP_LENGTH, 0, NONE);
        assert_eq!(lists.find_wrong_wallets(), Some(0..GROUP_LENGTH));
    }
}
