//! Compares the tracker with a model of one chain and one mempool, under seeded random operations.

use std::time::Duration;

use mesa_api::{ErrorCode, RpcError};
use mesa_types::{AccountId, Envelope, WalletId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const LIFETIME_SLOTS: u64 = 12;
const STORAGE_SLOTS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Signed {
        storage_slot: u64,
    },
    Submitting,
    /// Its submission ended without an outcome.
    Interrupted,
    Cancelled,
    Ended,
}

struct Payment {
    transaction: SignedTransaction,
    stage: Stage,
    is_held: bool,
}

/// One slot takes one second.
struct Model {
    tracker: NonceTracker,
    start_time: Instant,
    slot: u64,
    chain_nonce: u64,
    payments: Vec<Payment>,
}

impl Model {
    fn new(chain_nonce: u64) -> Self {
        let tracker = NonceTracker::new(chain_nonce);
        Self { tracker, start_time: Instant::now(), slot: 0, chain_nonce, payments: Vec::new() }
    }

    /// Signs a payment, starts its submission, and returns its nonce.
    fn submit_payment(&mut self) -> u64 {
        let nonce = self.sign_payment();
        self.advance_payment(self.payments.len() - 1, 2);
        nonce
    }

    fn get_time(&self, slot: u64) -> Instant {
        self.start_time + Duration::from_secs(slot)
    }

    fn iter_live(&self) -> impl Iterator<Item = (u64, &Payment)> {
        let payments = self.payments.iter().map(|payment| (payment.transaction.envelope.nonce, payment));
        payments.filter(|(nonce, Payment { transaction, stage, .. })| {
            *stage != Stage::Ended
                && *nonce >= self.chain_nonce
                && transaction.envelope.expiry.get_last_slot().0 > self.slot
        })
    }

    /// Takes the steps of `Wallet::assign_nonces`, without the wait.
    fn sign_payment(&mut self) -> u64 {
        if self.tracker.find_refresh_slot(Slot(self.slot)).is_some() {
            self.tracker.replace_state(
                self.tracker.get_first_unconsumed(),
                self.chain_nonce,
                Slot(self.slot),
            );
        }
        let (expiry_slot, storage_slot) = (Slot(self.slot + LIFETIME_SLOTS), self.slot + STORAGE_SLOTS);
        let nonce = self.tracker.assign_nonces(1).start;
        assert!(
            self.iter_live().all(|(live_nonce, _)| live_nonce < nonce),
            "nonce {nonce} is not above the live ones"
        );
        assert!(nonce >= self.chain_nonce, "nonce {nonce} is consumed");
        let mut id = TransactionId::default();
        id.0[..8].copy_from_slice(&(self.payments.len() as u64).to_le_bytes());
        let envelope = Envelope {
            wallet: WalletId(1),
            nonce,
            expiry: expiry_slot.into(),
            fee: 1,
            fee_account: AccountId(2),
        };
        let transaction = SignedTransaction { id, envelope, bytes: Default::default() };
        self.tracker.record_signed(&transaction, self.get_time(storage_slot), self.get_time(storage_slot));
        self.payments.push(Payment { transaction, stage: Stage::Signed { storage_slot }, is_held: false });
        nonce
    }

    /// Moves the payment at `index` to a random next stage.
    fn advance_payment(&mut self, index: usize, choice: u8) {
        let Payment { transaction, stage, is_held } = &mut self.payments[index];
        match (*stage, choice) {
            (Stage::Signed { .. } | Stage::Interrupted, 0) => {
                self.tracker.cancel_transaction(transaction);
                *stage = Stage::Cancelled;
            }
            (Stage::Signed { .. } | Stage::Interrupted, 2..) | (Stage::Cancelled, 0) => {
                let was_sent = self.tracker.start_submission(transaction);
                assert!(was_sent || !*is_held, "a resubmission counts as a first one");
                *stage = Stage::Submitting;
            }
            (Stage::Submitting, 0) => {
                self.tracker.finish_submission(transaction, None);
                *stage = Stage::Interrupted;
            }
            (Stage::Submitting, _) => {
                let outcome = if transaction.envelope.nonce < self.chain_nonce {
                    // The tracker treats `Executed` alike.
                    Outcome::Superseded
                } else if transaction.envelope.expiry.get_last_slot().0 <= self.slot {
                    Outcome::Expired
                } else if !*is_held && choice < 3 {
                    Outcome::Refused(RpcError::new(ErrorCode::FeeUnaffordable, "no funds").into())
                } else {
                    *is_held = true;
                    return;
                };
                self.tracker.finish_submission(transaction, Some(&outcome));
                *stage = Stage::Ended;
            }
            _ => {}
        }
    }

    fn check_noops(&self, nonces: &[u64]) {
        for (noop_nonce, (nonce, payment)) in
            nonces.iter().flat_map(|noop| self.iter_live().map(move |live| (*noop, live)))
        {
            match payment.stage {
                Stage::Cancelled => {
                    assert!(noop_nonce >= nonce, "noop {noop_nonce} releases cancelled nonce {nonce}")
                }
                Stage::Signed { storage_slot } if storage_slot <= self.slot => {}
                Stage::Signed { .. } | Stage::Submitting => {
                    assert_ne!(noop_nonce, nonce, "a noop supersedes a payment")
                }
                Stage::Interrupted | Stage::Ended => {}
            }
        }
    }

    /// The chain consumes its next nonce if the mempool or `noop_nonces` has it.
    fn execute_next(&mut self, noop_nonces: &[u64]) {
        let is_held = self.iter_live().any(|(nonce, payment)| nonce == self.chain_nonce && payment.is_held);
        if is_held || noop_nonces.contains(&self.chain_nonce) {
            self.chain_nonce += 1;
            if !is_held {
                self.tracker.observe_chain_nonce(self.chain_nonce);
            }
        }
    }
}

#[test]
fn random_operations_keep_the_invariants() {
    let mut noop_count = 0;
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut model = Model::new(7);
        for _ in 0..200 {
            let (now, count) = (model.get_time(model.slot), model.payments.len());
            match random.random_range(0..16) {
                0..2 => _ = model.sign_payment(),
                2..10 if count > 0 => model.advance_payment(
                    random.random_range(count.saturating_sub(6)..count),
                    random.random_range(0..6),
                ),
                10 => model.slot += 1,
                11 => model.tracker.observe_state(model.chain_nonce, Slot(model.slot)),
                12 | 13 => {
                    let nonces = Vec::from_iter(model.tracker.list_gaps(model.chain_nonce, now));
                    model.check_noops(&nonces);
                    noop_count += nonces.len();
                    model.execute_next(&nonces);
                }
                14 => {
                    let nonces =
                        model.tracker.select_consumable(model.chain_nonce..model.chain_nonce + 3, now);
                    model.check_noops(&nonces);
                    model.execute_next(&nonces);
                }
                _ => model.execute_next(&[]),
            }
        }
        model.slot += LIFETIME_SLOTS;
        for index in 0..model.payments.len() {
            if model.payments[index].stage == Stage::Submitting {
                model.advance_payment(index, random.random_range(0..2));
            }
        }
        assert!(!model.tracker.has_open_gap(model.get_time(model.slot)), "seed {seed}");
        assert_eq!(model.sign_payment(), model.chain_nonce, "seed {seed}");
    }
    assert!(noop_count > 300, "the operations left only {noop_count} gaps");
}

#[test]
fn last_nonce_is_assigned_again_only_after_an_outcome() {
    for (choice, expected_stage, expected_nonce) in [(1, Stage::Ended, 11), (0, Stage::Interrupted, 12)] {
        let mut model = Model::new(10);
        assert_eq!([model.submit_payment(), model.submit_payment()], [10, 11]);
        model.advance_payment(1, choice);
        assert_eq!(model.payments[1].stage, expected_stage);
        assert_eq!(model.sign_payment(), expected_nonce);
    }
}

#[test]
fn gaps_exclude_active_consumed_and_trailing_nonces() {
    let mut model = Model::new(10);
    (0..6).for_each(|_| _ = model.submit_payment());
    for index in [0, 1, 3, 5] {
        model.tracker.finish_submission(&model.payments[index].transaction, None);
    }
    model.tracker.observe_chain_nonce(11);
    assert_eq!(Vec::from_iter(model.tracker.list_gaps(0, model.start_time)), [11, 13]);
}

#[test]
fn refresh_after_an_expiry_removes_a_consumed_submission() {
    let mut model = Model::new(7);
    model.sign_payment();
    model.slot += LIFETIME_SLOTS;
    model.sign_payment();
    [0, 0, 1, 1].into_iter().for_each(|index| model.advance_payment(index, 3));
    model.execute_next(&[]);
    // The chain has consumed nonce 7, and its submission has not returned.
    for (index, expected_nonce) in [(2, 8), (3, 9)] {
        assert_eq!(model.submit_payment(), expected_nonce);
        model.advance_payment(1, 3);
        model.advance_payment(index, 3);
        model.execute_next(&[]);
        model.advance_payment(index, 3);
    }
}

#[test]
fn unsent_transaction_keeps_its_nonce_longer_until_it_is_dropped() {
    let (mut tracker, start_time) = (NonceTracker::new(0), Instant::now());
    let get_time = |seconds| start_time + std::time::Duration::from_secs(seconds);
    let is_consumable = |tracker: &NonceTracker| {
        [9, 11, 25].map(|seconds| !tracker.select_consumable(0..1, get_time(seconds)).is_empty())
    };
    let nonce = tracker.assign_nonces(1).start;
    assert_eq!(is_consumable(&tracker), [false; 3]);
    let envelope =
        Envelope { wallet: WalletId(1), nonce, expiry: Slot(9).into(), fee: 1, fee_account: AccountId(2) };
    let transaction = SignedTransaction { id: TransactionId::default(), envelope, bytes: vec![1].into() };
    tracker.record_signed(&transaction, get_time(10), get_time(24));
    assert_eq!(is_consumable(&tracker), [false, false, true]);
    drop(transaction);
    assert_eq!(is_consumable(&tracker), [false, true, true]);
}
