//! Drives journaled transactions to a proven end, and keeps new ones from repeating or overtaking them.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use mesa_api::methods::{GetSlot, GetTransaction, GetWallet};
use mesa_api::{Commitment, ErrorCode, HoldInfo, ReadOptions, Receipt};
use mesa_client::{Client, ClientError, Resolution, SignedTransaction, Wallet};
use mesa_types::{Code, Envelope, Instruction, Slot, Transaction, TransactionBody, TransactionId, WalletId};

use super::{Attempt, FinalOutcome, Journal, JournalState, PENDING_EXTENSION, Record, StateDirectory};
use crate::wallet::execution_report::{check_against_proof, get_receipt_status};
use crate::wallet::format::format_name;
use crate::wallet::terms::extract_transfer;

/// A generated order id is the Unix time in microseconds.
const MIN_GENERATED_ORDER_ID: u64 = 10u64.pow(15);

/// What to do with a transaction that can still apply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Resend,
    Cancel,
}

impl From<Option<&Resolution>> for FinalOutcome {
    fn from(resolution: Option<&Resolution>) -> Self {
        let cause = match resolution {
            Some(Resolution::Executed(proven)) if proven.value.code == Code::Applied => {
                return Self::Applied { slot: proven.context.slot };
            }
            Some(Resolution::Executed(proven)) => describe_failure(proven.value.code),
            Some(Resolution::Superseded(_)) => "superseded by another transaction with the same nonce".into(),
            Some(Resolution::Expired(_)) => "expired".into(),
            None => "not sent".into(),
        };
        Self::Unapplied { cause }
    }
}

impl Attempt {
    /// Returns how this attempt ended, given the `resolution` of its transaction.
    pub(super) fn compute_ending(&self, resolution: Option<&Resolution>) -> anyhow::Result<FinalOutcome> {
        if let (Some(Resolution::Executed(proven)), Some(index)) = (resolution, self.payment_index) {
            let code = proven.value.get_payment_code(index.into())?;
            if code != Code::Applied {
                return Ok(FinalOutcome::Unapplied { cause: describe_failure(code) });
            }
        }
        Ok(resolution.into())
    }
}

fn describe_failure(code: Code) -> String {
    format!("failed with {}", format_name(&code))
}

/// Clears the fields that differ between two runs of one command.
pub(super) fn clear_generated_fields(mut instruction: Instruction) -> Instruction {
    match &mut instruction {
        Instruction::PlaceHold { expiry_slot, .. } | Instruction::ExtendHold { expiry_slot, .. } => {
            *expiry_slot = Slot(0)
        }
        // A capture has its hold's reference only while a node proves that.
        Instruction::CaptureHoldPart { reference, .. } => *reference = Default::default(),
        &mut Instruction::CaptureHoldWithReference { from, to, hold_id, amount, .. } => {
            return Instruction::CaptureHold { from, to, hold_id, amount };
        }
        Instruction::PlaceOrder { quote, .. } => quote.client_order_id = 0,
        Instruction::PlaceExpiringOrder { quote, expiry_slot, .. } => {
            (quote.client_order_id, *expiry_slot) = (0, Slot(0))
        }
        _ => {}
    }
    instruction
}

/// Whether a second run of the command that built `earlier` can have built `later`. Cleared fields may refuse a distinct
/// command, but must not let it pass for the earlier one.
fn is_repetition(earlier: &Instruction, later: &Instruction) -> bool {
    use Instruction::{ExtendHold, PlaceExpiringOrder, PlaceOrder};
    let is_distinct = match (earlier, later) {
        (ExtendHold { added_amount: 0, expiry_slot, .. }, ExtendHold { expiry_slot: later_slot, .. }) => {
            later_slot < expiry_slot
        }
        (
            PlaceOrder { quote, .. } | PlaceExpiringOrder { quote, .. },
            PlaceOrder { quote: later_quote, .. } | PlaceExpiringOrder { quote: later_quote, .. },
        ) => {
            let ids = [quote.client_order_id, later_quote.client_order_id];
            ids[0] != ids[1] && ids.iter().all(|id| *id < MIN_GENERATED_ORDER_ID)
        }
        _ => false,
    };
    !is_distinct && clear_generated_fields(earlier.clone()) == clear_generated_fields(later.clone())
}

/// Returns the reference of a capture, unless it is empty.
fn get_capture_reference(instruction: &Instruction) -> Option<&[u8]> {
    match instruction {
        Instruction::CaptureHoldPart { .. } | Instruction::CaptureHoldWithReference { .. } => {
            instruction.iter_references().find(|reference| !reference.is_empty())
        }
        _ => None,
    }
}

/// Whether `other` has a reference that no repetition of the capture `own` can have. A repetition has its hold's
/// reference or none.
async fn has_distinct_reference(
    client: &Client,
    own: &Instruction,
    other: &Instruction,
) -> anyhow::Result<bool> {
    let Some(reference) = get_capture_reference(other) else { return Ok(false) };
    if let Some(own_reference) = get_capture_reference(own) {
        return Ok(own_reference != reference);
    }
    let (Instruction::CaptureHold { from, to, hold_id, amount }
    | Instruction::CaptureHoldPart { from, to, hold_id, amount, .. }) = *own
    else {
        return Ok(false);
    };
    match client
        .build_capture(
            &HoldInfo {
                from,
                to,
                hold_id,
                amount,
                expiry_slot: Slot(0),
                deadline_ms: None,
                terms_hash: None,
            },
            amount,
        )
        .await
    {
        Ok(capture) => Ok(get_capture_reference(&capture) != Some(reference)),
        // The other machine may have read the hold's reference before it was pruned.
        Err(error)
            if error.get_code() == Some(ErrorCode::HistoryUnavailable)
                || matches!(error, ClientError::InvalidProof(_)) =>
        {
            Ok(false)
        }
        Err(error) => Err(error).context("cannot read the reference of the captured hold"),
    }
}

fn decode_instruction(transaction: &SignedTransaction) -> anyhow::Result<Instruction> {
    Ok(Transaction::decode(&transaction.bytes)?.body.instruction)
}

/// Whether a transaction with `id` and `nonce` can repeat `earlier`. An earlier draft that is submitted again does not.
fn can_repeat(earlier: &SignedTransaction, id: Option<TransactionId>, nonce: u64) -> bool {
    id != Some(earlier.id) && nonce >= earlier.envelope.nonce
}

impl JournalState {
    /// Returns the last attempt that may have applied and that repeats `earlier`.
    pub(super) fn find_repetition(&self, earlier: &SignedTransaction) -> anyhow::Result<Option<&Attempt>> {
        let instruction = decode_instruction(earlier)?;
        let mut repetitions = self.list_instructions(|attempt, later| {
            attempt.may_have_applied()
                && can_repeat(earlier, Some(attempt.transaction.id), attempt.transaction.envelope.nonce)
                && is_repetition(&instruction, later)
        })?;
        Ok(repetitions.pop().map(|(attempt, _)| attempt))
    }

    /// Lists the attempts that have `instruction`, whose generated fields are cleared.
    pub(super) fn list_equal_attempts(&self, instruction: &Instruction) -> anyhow::Result<Vec<&Attempt>> {
        let equal =
            self.list_instructions(|_, earlier| clear_generated_fields(earlier.clone()) == *instruction)?;
        Ok(equal.into_iter().map(|(attempt, _)| attempt).collect())
    }

    /// Whether this journal and `other` are those of a command and its repetition, of which at most one applies.
    pub fn is_same_payment(&self, other: &Self) -> bool {
        [(self, other), (other, self)].iter().any(|(later, earlier)| {
            earlier
                .get_command_attempt()
                .is_some_and(|attempt| later.repeated_ids.contains(&attempt.transaction.id))
        })
    }

    /// Returns the status of this command's payment if the proven `superseding` transaction has applied it. Concurrent
    /// equal commands are distinct payments, so one of the two must have followed the other's end or expiry.
    pub async fn find_repetition_status(
        &self,
        client: &Client,
        superseding: &Receipt,
        slot: Slot,
        commitment: Commitment,
    ) -> anyhow::Result<Option<&'static str>> {
        let (id, attempt) = (superseding.id, self.get_command_attempt());
        let Some(Attempt { transaction, .. }) = attempt.filter(|_| superseding.code == Code::Applied) else {
            return Ok(None);
        };
        if self.repeated_ids.contains(&id) {
            return Ok(Some(get_receipt_status(superseding)));
        } else if slot < transaction.envelope.expiry.get_last_slot() && !self.is_repeated {
            return Ok(None);
        }
        let record =
            client.read(&GetTransaction { id }, ReadOptions::from(commitment).with_min_slot(slot)).await?;
        let record =
            record.value.filter(|record| record.receipt.id == id && !record.transaction.0.is_empty());
        let record = record.with_context(|| format!("the validator shows no transaction {id}"))?;
        check_against_proof(client, &record).await?;
        // An instruction of a later version equals none of this one.
        let Ok(Transaction { body, .. }) = Transaction::decode(&record.transaction.0) else {
            return Ok(None);
        };
        let (own_instruction, instruction) = (decode_instruction(transaction)?, body.instruction);
        if is_repetition(&own_instruction, &instruction) {
            let is_distinct = has_distinct_reference(client, &own_instruction, &instruction).await?;
            return Ok((!is_distinct).then(|| get_receipt_status(superseding)));
        }
        for index in 0..instruction.get_payments().len() {
            if extract_transfer(&instruction, index).as_ref() == Some(&own_instruction)
                && superseding.get_payment_code(index)? == Code::Applied
            {
                return Ok(Some("applied"));
            }
        }
        Ok(None)
    }

    /// Tells the user what an interrupted command has left undone besides its transactions.
    pub fn describe_remaining_work(&self) -> Option<String> {
        if let Some(id) = &self.payout_id {
            return Some(format!("Payout {id} was interrupted; run it again to pay its other rows"));
        }
        let transaction = &self.attempts.first()?.transaction;
        let instruction = Transaction::decode(&transaction.bytes).ok()?.body.instruction;
        if matches!(instruction, Instruction::RevokeTradeKey { .. }) {
            return Some(format!(
                "Transaction {} only revokes the trade key; if it is from `rotate-key` or `set-trade-key`, the new \
                 key is not set, so run that again",
                transaction.id
            ));
        }
        matches!(instruction, Instruction::FreezeAccount { .. } | Instruction::FreezeSeat { .. }).then(|| {
            "A freeze or an unfreeze was interrupted; run it again, so that it covers every deposit".into()
        })
    }

    pub(super) fn describe_running_command(&self) -> String {
        let command = self.describe_command();
        format!(
            "{command} is still running; do not pay again, and wait for it, or end it and repeat this command"
        )
    }

    /// Names the journal's command. It must have a payout id or a transaction.
    pub(super) fn describe_command(&self) -> String {
        match &self.payout_id {
            Some(id) => format!("payout {id}"),
            None => format!("the command that sent transaction {}", self.attempts[0].transaction.id),
        }
    }
}

impl Journal {
    /// Proves and records how each unresolved transaction ended. The rest of a batch whose first transaction did not
    /// apply was never sent, and has no resolution.
    pub async fn resolve_transactions(
        &mut self,
        wallet: &Wallet,
        action: Action,
        commitment: Commitment,
    ) -> anyhow::Result<Vec<(TransactionId, Option<Resolution>)>> {
        let transactions = self.journal_state.list_unresolved();
        let Some(first) = transactions.first() else { return Ok(Vec::new()) };
        let mut resolutions = Vec::new();
        while let unresolved @ [_, ..] = &transactions[resolutions.len()..] {
            let is_reservation = resolutions.is_empty() && first.get_reserved_count() > 0;
            // The transaction that has superseded one row may have paid a later one.
            let is_resend = action == Action::Resend
                && resolutions.last().is_none_or(|last| matches!(last, Resolution::Executed(_)));
            let next = if is_reservation || is_resend { &unresolved[..1] } else { unresolved };
            resolutions.extend(match is_resend {
                true => wallet.resolve_transactions(next, commitment).await?,
                false => wallet.cancel_transactions(next, commitment).await?,
            });
            if is_reservation && !resolutions[0].is_applied() {
                break;
            }
        }
        let mut resolutions = resolutions.into_iter();
        let results: Vec<_> =
            transactions.iter().map(|transaction| (transaction.id, resolutions.next())).collect();
        self.record_resolutions(&results).map(|()| results)
    }

    /// Records how the transactions of `results` ended. One without a resolution was never sent.
    pub fn record_resolutions(
        &mut self,
        results: &[(TransactionId, Option<Resolution>)],
    ) -> anyhow::Result<()> {
        let (mut endings, mut failures) = (Vec::new(), Vec::new());
        for (id, resolution) in results {
            let ending = FinalOutcome::from(resolution.as_ref());
            for attempt in self.journal_state.get_attempts_mut(*id)? {
                let own_ending = attempt.compute_ending(resolution.as_ref())?;
                if let Some(index) = attempt.payment_index.filter(|_| own_ending != ending) {
                    failures.push((*id, index, own_ending));
                }
            }
            endings.push((*id, ending));
        }
        if !failures.is_empty() {
            self.append_record(Record::PaymentsFailed(failures))?;
        }
        self.append_record(Record::Ended(endings))
    }

    /// Names the interrupted command and its remedy.
    pub fn describe_interruption(&self) -> String {
        let remedy = match &self.journal_state.payout_id {
            Some(_) => "run it again, or end it with `mesa resolve`".to_owned(),
            None => {
                format!("`mesa resolve {}` shows how it ended", self.journal_state.attempts[0].transaction.id)
            }
        };
        format!("{} was interrupted; {remedy}", self.journal_state.describe_command())
    }
}

impl StateDirectory {
    /// Refuses `instruction` if an interrupted command of `wallet` may have applied it, on this chain or before a
    /// restore. If it is signed already, `own_id` is the transaction that holds it. Without `own_nonce`, it will get the
    /// chain's nonce.
    pub async fn check_repetition(
        &self,
        client: &Client,
        wallet: WalletId,
        instruction: &Instruction,
        own_id: Option<TransactionId>,
        own_nonce: Option<u64>,
    ) -> anyhow::Result<()> {
        let instruction = clear_generated_fields(instruction.clone());
        // At most one transaction per nonce applies, even if the expiry is false. Resolving it instead takes a `noop`,
        // whose fee or signers may be unavailable.
        let is_replaced = async |transaction: &SignedTransaction| {
            let (state, earlier) =
                (client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?, transaction.envelope);
            let chain_nonce = state.value.get_nonce(earlier.get_permanent_sequence().is_trade());
            anyhow::Ok(
                [chain_nonce, own_nonce.unwrap_or(chain_nonce)] == [earlier.nonce; 2]
                    && earlier.expiry.get_last_slot() <= state.context.slot,
            )
        };
        self.check_earlier_chains(client, wallet, &instruction).await?;
        let (_lock, journals) = self.open_interrupted(wallet)?;
        for journal in journals {
            let is_replaceable = journal.journal_state.payout_id.is_none();
            for attempt in journal.journal_state.list_equal_attempts(&instruction)? {
                ensure!(
                    Some(attempt.transaction.id) == own_id
                        || !attempt.may_have_applied()
                        || is_replaceable && is_replaced(&attempt.transaction).await.unwrap_or(false),
                    "nothing was sent, because this could pay twice: {}",
                    journal.describe_interruption()
                );
            }
        }
        Ok(())
    }

    /// Lists the pending journals of the commands of `wallet`, each with its attempt. An unreadable journal fails the
    /// check that precedes a command, and is omitted here.
    fn list_pending_commands(&self, wallet: WalletId) -> Vec<(PathBuf, Attempt)> {
        let paths = self.list_files(&format!("{wallet}."), PENDING_EXTENSION).unwrap_or_default();
        let read_attempt = |path: PathBuf| {
            let attempt = self.read_journal(&path).ok()?.get_command_attempt()?.clone();
            Some((path, attempt))
        };
        paths.into_iter().filter_map(read_attempt).collect()
    }

    /// Lists the expired transactions of other commands that have the nonce and the instruction of `transaction`.
    pub async fn list_repeated_ids(
        &self,
        client: &Client,
        transaction: &SignedTransaction,
    ) -> anyhow::Result<Vec<TransactionId>> {
        let (Envelope { wallet, nonce, .. }, mut ids) = (transaction.envelope, Vec::new());
        for (_, Attempt { transaction: earlier, .. }) in self.list_pending_commands(wallet) {
            if earlier.envelope.nonce == nonce
                && earlier.id != transaction.id
                && is_repetition(&decode_instruction(&earlier)?, &decode_instruction(transaction)?)
                && earlier.envelope.expiry.get_last_slot()
                    <= client.read(&GetSlot {}, ReadOptions::CONFIRMED).await?.value
            {
                ids.push(earlier.id);
            }
        }
        Ok(ids)
    }

    /// Removes the journal of each command that is proven not to have applied and whose payment `repetition` has,
    /// because resolving it would permit one more payment. A command's transaction executed in the proven
    /// `execution_slot`, whereas a payout has recorded its slots.
    pub async fn remove_repeated(
        &self,
        client: &Client,
        wallet: WalletId,
        repetition: &JournalState,
        execution_slot: Option<Slot>,
    ) {
        let repeated = self.remove_cancelled(wallet, |earlier| repetition.find_repetition(earlier).ok()?);
        for (path, earlier, later) in repeated {
            let (nonce, expiry_slot) = (earlier.envelope.nonce, earlier.envelope.expiry.get_last_slot());
            let slot = match later.ending {
                Some(FinalOutcome::Applied { slot }) if later.earlier_chain_id.is_none() => Some(slot),
                _ => execution_slot,
            };
            let is_repeated = match slot {
                // Concurrent equal commands are distinct payments.
                Some(slot) if later.transaction.envelope.nonce == nonce => expiry_slot <= slot,
                Some(_) => {
                    later.transaction.envelope.get_permanent_sequence()
                        == earlier.envelope.get_permanent_sequence()
                        && self.prove_unapplied(client, &earlier).await.is_ok()
                }
                None => false,
            };
            if is_repeated {
                mesa_files::remove_durably(&path).ok();
            }
        }
    }

    /// Of the pending commands for which `find_repetition` has a result, removes the journal of each that is recorded as
    /// unapplied, and returns the others with that result.
    fn remove_cancelled<T>(
        &self,
        wallet: WalletId,
        find_repetition: impl Fn(&SignedTransaction) -> Option<T>,
    ) -> Vec<(PathBuf, SignedTransaction, T)> {
        let mut remaining = Vec::new();
        for (path, earlier) in self.list_pending_commands(wallet) {
            let Some(repetition) = find_repetition(&earlier.transaction) else { continue };
            if earlier.may_have_applied() {
                remaining.push((path, earlier.transaction, repetition));
            } else {
                mesa_files::remove_durably(&path).ok();
            }
        }
        remaining
    }

    /// Removes the journal of each command that is proven not to have applied and that `body` repeats. If `body` becomes a
    /// draft, another machine may submit it, and resolving that journal would then permit one more payment.
    pub(super) fn remove_cancelled_before_signing(
        &self,
        body: &TransactionBody,
        own_id: Option<TransactionId>,
    ) {
        self.remove_cancelled(body.envelope.wallet, |earlier| {
            let is_equal = is_repetition(&decode_instruction(earlier).ok()?, &body.instruction);
            (is_equal && can_repeat(earlier, own_id, body.envelope.nonce)).then_some(())
        });
    }

    /// Refuses `body` if a command that is running, or is just ending, has its instruction with another nonce. With one
    /// nonce, at most one of them applies.
    pub(super) fn check_running(&self, body: &TransactionBody) -> anyhow::Result<()> {
        let instruction = clear_generated_fields(body.instruction.clone());
        for (_, journal_state) in
            self.read_journals(&format!("{}.", body.envelope.wallet), PENDING_EXTENSION)?
        {
            for attempt in journal_state.list_equal_attempts(&instruction)? {
                ensure!(
                    attempt.transaction.envelope.nonce == body.envelope.nonce || !attempt.may_have_applied(),
                    "nothing was sent, because this could pay twice: {} has not reported its outcome; wait for it, \
                     or end it and run `mesa resolve`",
                    journal_state.describe_command()
                );
            }
        }
        Ok(())
    }

    /// Cancels the transactions of the wallet's interrupted commands that can still apply, if they are in its sequence.
    pub async fn end_interrupted(&self, wallet: &Wallet) -> anyhow::Result<()> {
        let (_lock, journals) = self.open_interrupted(wallet.get_id())?;
        for mut journal in journals {
            let method = GetWallet { wallet: wallet.get_id() };
            let state = wallet.get_client().read(&method, ReadOptions::CONFIRMED).await?;
            let chain_nonce = state.value.get_nonce(wallet.get_sequence().is_trade());
            wallet.observe_chain_nonce(chain_nonce);
            let can_apply = |transaction: &SignedTransaction| {
                let Envelope { nonce, expiry, .. } = transaction.envelope;
                transaction.envelope.get_permanent_sequence() == wallet.get_sequence()
                    && nonce >= chain_nonce
                    && expiry.get_last_slot() > state.context.slot
            };
            eprintln!("warning: {}", journal.describe_interruption());
            if journal.journal_state.list_unresolved().iter().any(can_apply) {
                let result =
                    journal.resolve_transactions(wallet, Action::Cancel, Commitment::Confirmed).await;
                result.context("nothing new was sent, because an interrupted transaction can still apply")?;
            }
        }
        Ok(())
    }
}
