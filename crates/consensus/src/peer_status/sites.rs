//! Groups validators into sites by the nearby peers that each announces (N3).

use std::time::Duration;

use mesa_types::ValidatorId;

/// Virtual machines of one site measure 2 to 4 ms, and nearby cities over 10.
pub(crate) const MAX_SITE_ROUND_TRIP: Duration = Duration::from_millis(8);

/// Returns the bit of the validator at `index`, or 0 if a mask has none.
pub(crate) fn get_mask_bit(index: usize) -> u128 {
    1_u128.checked_shl(index as u32).unwrap_or(0)
}

/// Returns the lowest id of each validator's site. Two validators are *adjacent* if each one's mask lists the other.
/// They share a site if they also have 2/3 of their adjacent validators in common, so one false mask neither splits a
/// site nor joins two.
pub(crate) fn assign_sites(nearby_masks: &[u128]) -> Vec<ValidatorId> {
    let indexes = 0..nearby_masks.len();
    let is_listed = |by: usize, index: usize| by == index || nearby_masks[by] & get_mask_bit(index) != 0;
    let is_adjacent = |first: usize, second: usize| is_listed(first, second) && is_listed(second, first);
    let adjacency = Vec::from_iter(indexes.clone().map(|index| {
        indexes.clone().filter(|other| is_adjacent(index, *other)).map(get_mask_bit).sum::<u128>()
    }));
    let shares_site = |first: usize, second: usize| {
        let (common, all) = (adjacency[first] & adjacency[second], adjacency[first] | adjacency[second]);
        is_adjacent(first, second) && common.count_ones() * 3 >= all.count_ones() * 2
    };
    let mut sites = vec![None; nearby_masks.len()];
    for lowest in indexes.clone() {
        let mut pending = vec![lowest];
        while let Some(index) = pending.pop() {
            if sites[index].is_none() {
                sites[index] = Some(ValidatorId(lowest as u16));
                pending.extend(
                    indexes.clone().filter(|other| sites[*other].is_none() && shares_site(index, *other)),
                );
            }
        }
    }
    sites.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three sites of eight validators.
    fn build_masks() -> Vec<u128> {
        (0..24).map(|index| 0xff << (index / 8 * 8)).collect()
    }

    /// Checks that validators 1 to 23 are grouped as in [`build_masks`].
    fn assert_sites_are_intact(masks: &[u128]) {
        let sites = assign_sites(masks);
        for (first, second) in (1..24).flat_map(|first| (1..24).map(move |second| (first, second))) {
            assert_eq!(sites[first] == sites[second], first / 8 == second / 8, "{masks:x?} gave {sites:?}");
        }
    }

    #[test]
    fn site_is_named_by_its_lowest_id_despite_a_missing_measurement() {
        let mut masks = build_masks();
        masks[9] &= !get_mask_bit(8);
        assert_eq!(assign_sites(&masks), Vec::from_iter((0..24).map(|index| ValidatorId(index / 8 * 8))));
    }

    #[test]
    fn false_mask_neither_splits_nor_enters_a_site() {
        for false_mask in (0..256).flat_map(|own_site| [own_site, own_site | 0xff00, own_site | 0xff_ff00]) {
            let mut masks = build_masks();
            masks[0] = false_mask;
            assert_sites_are_intact(&masks);
            assert!(!assign_sites(&masks)[8..].contains(&ValidatorId(0)));
        }
    }

    #[test]
    fn validator_that_answers_pings_in_two_sites_does_not_join_them() {
        let mut masks = build_masks();
        masks[0] = 0xffff;
        masks[8..16].iter_mut().for_each(|mask| *mask |= 1);
        assert_sites_are_intact(&masks);
    }
}
