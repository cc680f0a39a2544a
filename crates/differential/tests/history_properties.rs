//! The promises of rules version 7, checked on random histories by small models that read only transactions and receipts.

use std::collections::{BTreeMap, HashMap};

use mesa_differential::{Profile, Scenario, Signing};
use mesa_types::receipt::HoldCloseReason;
use mesa_types::{
    AccountId, BlockHeader, BlockId, Code, Event, Instruction, MarketId, PaymentId, Transaction,
    TransactionBody, WalletId,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

const WALLET_COUNT: u32 = 6;

/// How often each case of a property has occurred.
type CaseCounts = BTreeMap<&'static str, u32>;

/// One entry that is not rejected, or the end of a block, which has no body.
struct Step<'a> {
    header: &'a BlockHeader,
    body: Option<&'a TransactionBody>,
    code: Code,
    events: &'a [Event],
}

/// Passes each step of a history with forks and restarts to `check_step`, with the model of its own fork.
fn check_history<M: Clone + Default>(
    seed: u64,
    check_step: fn(&mut M, &Step<'_>, &mut CaseCounts),
    expected_cases: &[&str],
) {
    let profile = Profile {
        wallet_count: WALLET_COUNT,
        max_entry_count: 200,
        error_rate: 3,
        block_cost_limit: u64::MAX,
        signing: Signing::Simulated,
    };
    let scenario = Scenario { profile, block_count: 2_000, activation_height: 0, configure_genesis: |_| {} };
    let (mut models, mut counts) = (HashMap::<BlockId, M>::new(), CaseCounts::new());
    scenario.run_observed_history(&mut StdRng::seed_from_u64(seed), |executed| {
        let (header, mut entries) = (executed.block.get_header(), executed.block.iter_entries());
        let mut model = models.get(&header.parent_id).cloned().unwrap_or_default();
        for receipt in executed.receipts.iter() {
            let (entry, code) = (entries.next(), receipt.get_code());
            if !code.is_rejection() {
                let body = entry.map(|entry| Transaction::decode(entry).unwrap().body);
                let events = &Vec::from_iter(receipt.iter_events());
                check_step(&mut model, &Step { header, body: body.as_ref(), code, events }, &mut counts);
            }
        }
        models.insert(executed.block.get_id(), model);
    });
    for case in expected_cases {
        assert!(counts.get(case).is_some_and(|count| *count >= 3), "case {case:?} is too rare in {counts:?}");
    }
}

fn count_case(counts: &mut CaseCounts, case: &'static str) {
    *counts.entry(case).or_default() += 1;
}

#[derive(Clone, Default)]
struct AcceptanceModel {
    opened_accounts: HashMap<AccountId, WalletId>,
    guardians: HashMap<WalletId, (Vec<WalletId>, u8)>,
    requires_acceptance: HashMap<WalletId, bool>,
}

impl AcceptanceModel {
    fn get_owner(&self, account: AccountId) -> WalletId {
        self.opened_accounts.get(&account).copied().unwrap_or(WalletId(account.0 / 3))
    }

    /// Returns who accepts `body` for `wallet`, which requires acceptance.
    fn find_acceptance(&self, wallet: WalletId, body: &TransactionBody) -> Option<&'static str> {
        match self.guardians.get(&wallet).filter(|(guardians, _)| !guardians.is_empty()) {
            Some((guardians, threshold)) => {
                let signer_count =
                    guardians.iter().filter(|guardian| body.is_authorized_by(**guardian)).count();
                (signer_count >= usize::from(*threshold)).then_some("accepted by guardians")
            }
            None => body.is_authorized_by(wallet).then_some("accepted by the wallet"),
        }
    }

    fn check_step(&mut self, step: &Step<'_>, counts: &mut CaseCounts) {
        let Some(body) = step.body else {
            assert!(
                step.events
                    .iter()
                    .all(|event| !matches!(event, Event::Credit(change) if change.account != AccountId(0)))
            );
            return;
        };
        if step.code == Code::AcceptanceRequired {
            count_case(counts, "refused");
        }
        for group in body.instruction.split_events(step.events) {
            let mut payer = None;
            for event in group.events {
                match *event {
                    Event::AccountOpened { account, wallet, .. } => {
                        _ = self.opened_accounts.insert(account, wallet)
                    }
                    Event::Debit(change) => payer = Some(self.get_owner(change.account)),
                    Event::Credit(change)
                        if self.requires_acceptance.get(&self.get_owner(change.account)) == Some(&true) =>
                    {
                        let payee = self.get_owner(change.account);
                        let case = match group.instruction {
                            Instruction::Withdraw { .. }
                            | Instruction::PlaceOrder { .. }
                            | Instruction::ReleasePaymentLog { .. } => {
                                (payee == body.envelope.wallet).then_some("own seat, fill or deposit")
                            }
                            Instruction::AcceptHold { .. } => {
                                self.find_acceptance(payee, body).map(|_| "accepted hold")
                            }
                            _ if payer == Some(payee) => Some("own account"),
                            _ => self.find_acceptance(payee, body),
                        };
                        count_case(
                            counts,
                            case.unwrap_or_else(|| {
                                panic!("{body:?} credits wallet {payee} without its acceptance")
                            }),
                        );
                    }
                    _ => {}
                }
            }
        }
        let sender = body.envelope.wallet;
        let changes_policy =
            matches!(body.instruction, Instruction::SetGuardians { .. } | Instruction::SetAcceptance { .. });
        if step.code != Code::Applied || !changes_policy {
            return;
        }
        if self.requires_acceptance.get(&sender) == Some(&true) {
            assert!(
                self.find_acceptance(sender, body).is_some(),
                "{body:?} changes a policy without acceptance"
            );
            count_case(counts, "accepted change of the policy");
        }
        match body.instruction {
            Instruction::SetGuardians { ref guardians, threshold, .. } => {
                _ = self.guardians.insert(sender, (guardians.to_vec(), threshold))
            }
            Instruction::SetAcceptance { requires_acceptance } => {
                _ = self.requires_acceptance.insert(sender, requires_acceptance)
            }
            _ => {}
        }
    }
}

#[test]
fn no_instruction_credits_a_wallet_without_its_acceptance() {
    let cases = [
        "refused",
        "accepted by guardians",
        "accepted by the wallet",
        "accepted hold",
        "own account",
        "own seat, fill or deposit",
        "accepted change of the policy",
    ];
    check_history(1, AcceptanceModel::check_step, &cases);
}

/// The index and the code of each id's latest record, evicted ones included.
#[derive(Clone, Default)]
struct IdModel(HashMap<(WalletId, PaymentId), (u64, Code)>);

impl IdModel {
    fn check_step(&mut self, step: &Step<'_>, counts: &mut CaseCounts) {
        let Some((body, position)) =
            step.body.and_then(|body| Some((body, body.get_identity().get_position()?)))
        else {
            return;
        };
        let is_effect = |event: &Event| {
            !matches!(
                event,
                Event::Fee(_)
                    | Event::PaymentFailed { .. }
                    | Event::PaymentRecorded { .. }
                    | Event::PaymentRepeated { .. }
            )
        };
        let is_applied_record =
            |event: &Event| matches!(event, Event::PaymentRecorded { code: Code::Applied, .. });
        let is_batch = matches!(body.instruction, Instruction::TransferBatch { .. });
        let groups = if is_batch {
            body.instruction.split_events(step.events).map(|group| group.events).collect()
        } else {
            vec![step.events]
        };
        for events in groups {
            assert!(
                !events.iter().any(is_effect) || events.iter().any(is_applied_record),
                "{body:?} has an effect without a record"
            );
        }
        for event in step.events {
            let Event::PaymentRecorded { wallet, index, payment_id, code, .. } = *event else { continue };
            assert!(
                wallet == body.envelope.wallet && body.get_identity().iter_ids().any(|id| id == payment_id)
            );
            match self.0.insert((wallet, payment_id), (index, code)) {
                None => count_case(counts, "first record"),
                // Only a position that makes a false claim can pass an applied or cancelled record.
                Some((earlier_index, Code::Applied | Code::PaymentCancelled)) => {
                    assert!(
                        earlier_index < position.index,
                        "{body:?} repeats the id of record {earlier_index}"
                    );
                    count_case(counts, "false position");
                }
                Some((earlier_index, _)) if earlier_index < position.index => {
                    count_case(counts, "retried failure")
                }
                Some(_) => {
                    assert!(
                        matches!(
                            body.instruction,
                            Instruction::CancelPayments | Instruction::ImportPayments { .. }
                        ),
                        "{body:?} retries a failure"
                    );
                    count_case(counts, "cancelled or imported failure");
                }
            }
        }
        match step.code {
            Code::DuplicatePayment => count_case(counts, "duplicate"),
            Code::PositionEvicted => count_case(counts, "evicted"),
            _ => {}
        }
    }
}

#[test]
fn an_id_is_never_recorded_again_from_a_position_at_or_below_its_final_record() {
    let cases = [
        "first record",
        "false position",
        "retried failure",
        "cancelled or imported failure",
        "duplicate",
        "evicted",
    ];
    check_history(2, IdModel::check_step, &cases);
}

#[derive(Clone, Default)]
struct DeadlineModel {
    holds: HashMap<(AccountId, AccountId, u64), u64>,
    orders: HashMap<(MarketId, WalletId, u64), u64>,
    cancels: HashMap<(MarketId, WalletId), u64>,
}

impl DeadlineModel {
    fn check_step(&mut self, step: &Step<'_>, counts: &mut CaseCounts) {
        let mut check_deadline = |case, deadline_ms: Option<u64>| {
            let Some(deadline_ms) = deadline_ms else { return };
            assert!(
                step.header.timestamp_ms < deadline_ms,
                "{case} at {:?}, with deadline {deadline_ms}: {:?}",
                step.header,
                step.body
            );
            count_case(counts, case);
        };
        let Some(body) = step.body else { return };
        if let Some(extension) = &body.extension {
            check_deadline("transaction", Some(body.envelope.expiry.get_value()));
            check_deadline("sequence", extension.sequence.map(|sequence| sequence.deadline_ms));
        }
        for group in body.instruction.split_events(step.events).filter(|_| step.code == Code::Applied) {
            let sender = body.envelope.wallet;
            let mut order_deadline_ms = None;
            match *group.instruction {
                Instruction::PlaceTimedOrder { deadline_ms, .. } => order_deadline_ms = Some(deadline_ms),
                Instruction::ScheduleTimedCancel { market, deadline_ms } if deadline_ms != 0 => {
                    _ = self.cancels.insert((market, sender), deadline_ms)
                }
                Instruction::ScheduleTimedCancel { market, .. }
                | Instruction::ScheduleCancel { market, .. } => _ = self.cancels.remove(&(market, sender)),
                _ => {}
            }
            check_deadline("placed order", order_deadline_ms);
            for event in group.events {
                match *event {
                    Event::TimedHoldPlaced { from, to, hold_id, deadline_ms, .. } => {
                        _ = self.holds.insert((from, to, hold_id), deadline_ms)
                    }
                    Event::TimedHoldChanged { from, to, hold_id, deadline_ms, .. } => {
                        check_deadline("changed hold", self.holds.insert((from, to, hold_id), deadline_ms))
                    }
                    Event::HoldClosed { from, to, hold_id, reason: HoldCloseReason::Captured, .. } => {
                        check_deadline("captured hold", self.holds.remove(&(from, to, hold_id)))
                    }
                    Event::OrderPlaced(order) => {
                        let key = (order.market, order.wallet, order.client_order_id);
                        self.orders.remove(&key);
                        self.orders.extend(order_deadline_ms.map(|deadline_ms| (key, deadline_ms)));
                    }
                    Event::Fill { maker, .. } => {
                        check_deadline(
                            "filled order",
                            self.orders.get(&(maker.market, maker.wallet, maker.client_order_id)).copied(),
                        );
                        check_deadline(
                            "filled seat",
                            self.cancels.get(&(maker.market, maker.wallet)).copied(),
                        );
                    }
                    _ => {}
                }
            }
        }
        match step.code {
            Code::HoldExpired => count_case(counts, "refused hold"),
            _ if step.events.iter().any(|event| matches!(event, Event::OrderExpired(_))) => {
                count_case(counts, "stale order")
            }
            _ => {}
        }
    }
}

#[test]
fn nothing_runs_is_captured_or_is_filled_at_or_after_its_deadline() {
    let cases = [
        "transaction",
        "sequence",
        "placed order",
        "changed hold",
        "captured hold",
        "filled order",
        "filled seat",
        "refused hold",
        "stale order",
    ];
    check_history(3, DeadlineModel::check_step, &cases);
}
