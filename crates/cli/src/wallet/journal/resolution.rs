//! Drives journaled transactions to a proven end, and keeps new ones from repeating or overtaking them.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use mesa_api::methods::{GetSlot, GetTransaction, GetWallet};
use mesa_api::{Commitment, ErrorCode, HoldInfo, ReadOptions, Receipt};
use mesa_client::{Client, ClientError, Resolution, SignedTransaction, Wallet};
use mesa_types::{Code, Envelope, Instruction, Slot, Transaction, TransactionBody, TransactionId, WalletId};

use super::{
    FinalOutcome, Journal, JournalState, PENDING_EXTENSION, Record, StateDirectory, UNPROVEN_EXTENSION,
};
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

impl From<&Resolution> for FinalOutcome {
    fn from(resolution: &Resolution) -> Self {
        let cause = match resolution {
            Resolution::Executed(proven) if proven.value.code == Code::Applied => {
                return Self::Applied { slot: proven.context.slot };
            }
            Resolution::Executed(proven) => format!("failed with {}", format_name(&proven.value.code)),
            Resolution::Superseded(_) => "superseded by another transaction with the same nonce".into(),
            Resolution::Expired(_) => "expired".into(),
        };
        Self::Unapplied { cause }
    }
}

/// Returns the instruction with a slot that equals a timed one, so that a command matches across an activation.
fn remove_time_unit(instruction: Instruction) -> Instruction {
    use Instruction::*;
    match instruction {
        PlaceTimedHold { leg, deadline_ms, reference } => {
            PlaceHold { leg, expiry_slot: Slot(deadline_ms), reference }
        }
        ExtendTimedHold { from, to, hold_id, added_amount, deadline_ms } => {
            ExtendHold { from, to, hold_id, added_amount, expiry_slot: Slot(deadline_ms) }
        }
        PlaceTimedOrder { market, quote, time_in_force, self_trade, deadline_ms } => {
            PlaceExpiringOrder { market, quote, time_in_force, self_trade, expiry_slot: Slot(deadline_ms) }
        }
        instruction => instruction,
    }
}

/// Clears the fields that differ between two runs of one command.
pub(super) fn clear_generated_fields(instruction: Instruction) -> Instruction {
    let mut instruction = remove_time_unit(instruction);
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
    let is_distinct = match (remove_time_unit(earlier.clone()), remove_time_unit(later.clone())) {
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

/// Whether `transaction` has `instruction`, whose generated fields are cleared.
pub(super) fn has_instruction(transaction: &SignedTransaction, instruction: &Instruction) -> bool {
    decode_instruction(transaction).is_ok_and(|own| clear_generated_fields(own) == *instruction)
}

impl Journal {
    /// Whether this journal and `other` are those of a command and its repetition, of which at most one applies.
    pub fn is_same_payment(&self, other: &Self) -> bool {
        [(self, other), (other, self)]
            .iter()
            .any(|(later, earlier)| later.journal_state.repeated_ids.contains(&earlier.get_transaction().id))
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
        let (id, transaction) = (superseding.id, self.get_transaction());
        if superseding.code != Code::Applied {
            return Ok(None);
        } else if self.journal_state.repeated_ids.contains(&id) {
            return Ok(Some(get_receipt_status(superseding)));
        } else if slot < transaction.envelope.expiry.get_last_slot() && !self.journal_state.is_repeated {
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

    /// Tells the user what an interrupted command has left undone besides its transaction.
    pub fn describe_remaining_work(&self) -> Option<String> {
        let transaction = self.get_transaction();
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

    /// Proves and records how the transaction ended.
    pub async fn resolve_transaction(
        &mut self,
        wallet: &Wallet,
        action: Action,
        commitment: Commitment,
    ) -> anyhow::Result<Resolution> {
        let transaction = self.get_transaction();
        let resolution = match action {
            Action::Resend => wallet.resolve_transaction(transaction, commitment).await?,
            Action::Cancel => wallet.cancel_transaction(transaction, commitment).await?,
        };
        self.append_record(Record::Ended([(transaction.id, (&resolution).into())])).map(|()| resolution)
    }

    /// Names the interrupted command and its remedy.
    pub fn describe_interruption(&self) -> String {
        let id = self.get_transaction().id;
        format!(
            "the command that sent transaction {id} was interrupted; `mesa resolve {id}` shows how it ended"
        )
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
        if matches!(instruction, Instruction::Transfer { .. } | Instruction::TransferBatch { .. }) {
            self.check_interrupted_payouts(wallet).context("nothing was sent")?;
        }
        self.check_earlier_chains(client, wallet, &instruction).await?;
        let (_lock, journals) = self.open_interrupted(wallet)?;
        for journal in journals {
            let transaction = journal.get_transaction();
            ensure!(
                !has_instruction(transaction, &instruction)
                    || Some(transaction.id) == own_id
                    || !journal.journal_state.may_have_applied()
                    || is_replaced(transaction).await.unwrap_or(false),
                "nothing was sent, because this could pay twice: {}",
                journal.describe_interruption()
            );
        }
        Ok(())
    }

    /// Fails if a command of `wallet` without a payment id has one of `instructions`, and its outcome is not reported
    /// with a proof. Its resolution could otherwise pay once more, or permit that.
    pub fn check_unresolved<'a>(
        &self,
        wallet: WalletId,
        instructions: impl Iterator<Item = &'a Instruction> + Clone,
    ) -> anyhow::Result<()> {
        for directory in [self].into_iter().chain(&self.predecessors) {
            for extension in [PENDING_EXTENSION, UNPROVEN_EXTENSION] {
                for (_, transaction) in directory.list_transactions(&format!("{wallet}."), extension)? {
                    let (id, earlier) = (transaction.id, decode_instruction(&transaction)?);
                    ensure!(
                        !instructions.clone().any(|later| is_repetition(&earlier, later)),
                        "nothing was sent, because this could pay twice: transaction {id} has an equal payment without \
                         a payment id; run `mesa resolve {id} --cancel` first, which shows whether it has applied"
                    );
                }
            }
        }
        Ok(())
    }

    /// Lists the pending journals of `wallet`, each with its transaction and whether that may have applied. An unreadable
    /// journal fails the check that precedes a command, and is omitted here.
    fn list_pending_commands(&self, wallet: WalletId) -> Vec<(PathBuf, SignedTransaction, bool)> {
        let paths = self.list_commands(&format!("{wallet}."), PENDING_EXTENSION).unwrap_or_default();
        let read_command = |path: PathBuf| {
            let journal_state: JournalState = self.read_journal(&path).ok()?;
            let may_have_applied = journal_state.may_have_applied();
            Some((path, journal_state.transaction?, may_have_applied))
        };
        paths.into_iter().filter_map(read_command).collect()
    }

    /// Lists the expired transactions of other commands that have the nonce and the instruction of `transaction`.
    pub async fn list_repeated_ids(
        &self,
        client: &Client,
        transaction: &SignedTransaction,
    ) -> anyhow::Result<Vec<TransactionId>> {
        let (Envelope { wallet, nonce, .. }, mut ids) = (transaction.envelope, Vec::new());
        for (_, earlier, _) in self.list_pending_commands(wallet) {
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
    /// because resolving it would permit one more payment. That transaction has executed in the proven `execution_slot`.
    pub async fn remove_repeated(&self, client: &Client, repetition: &Journal, execution_slot: Option<Slot>) {
        let later = repetition.get_transaction();
        let decoded =
            Transaction::decode(&later.bytes).ok().filter(|_| repetition.journal_state.may_have_applied());
        let Some(Transaction { body, .. }) = decoded else { return };
        for (path, earlier) in self.remove_cancelled(&body, Some(later.id)) {
            let is_repeated = match execution_slot {
                // Concurrent equal commands are distinct payments.
                Some(slot) if later.envelope.nonce == earlier.envelope.nonce => {
                    earlier.envelope.expiry.get_last_slot() <= slot
                }
                Some(_) => {
                    later.envelope.get_permanent_sequence() == earlier.envelope.get_permanent_sequence()
                        && self.prove_unapplied(client, &earlier).await.is_ok()
                }
                None => false,
            };
            if is_repeated {
                mesa_files::remove_durably(&path).ok();
            }
        }
    }

    /// Of the pending commands that `body` repeats, removes the journal of each that is recorded as unapplied, and returns
    /// the others. If `body` becomes a draft, another machine may submit it, and resolving that journal would then
    /// permit one more payment.
    pub(super) fn remove_cancelled(
        &self,
        body: &TransactionBody,
        own_id: Option<TransactionId>,
    ) -> Vec<(PathBuf, SignedTransaction)> {
        let mut remaining = Vec::new();
        for (path, earlier, may_have_applied) in self.list_pending_commands(body.envelope.wallet) {
            if !can_repeat(&earlier, own_id, body.envelope.nonce)
                || !decode_instruction(&earlier)
                    .is_ok_and(|earlier| is_repetition(&earlier, &body.instruction))
            {
                continue;
            } else if may_have_applied {
                remaining.push((path, earlier));
            } else {
                mesa_files::remove_durably(&path).ok();
            }
        }
        remaining
    }

    /// Refuses `body` if a command that is running, or is just ending, has its instruction with another nonce. With one
    /// nonce, at most one of them applies.
    pub(super) fn check_running(&self, body: &TransactionBody) -> anyhow::Result<()> {
        let instruction = clear_generated_fields(body.instruction.clone());
        for (_, journal_state) in
            self.read_journals(&format!("{}.", body.envelope.wallet), PENDING_EXTENSION)?
        {
            let Some(transaction) = &journal_state.transaction else { continue };
            ensure!(
                !has_instruction(transaction, &instruction)
                    || transaction.envelope.nonce == body.envelope.nonce
                    || !journal_state.may_have_applied(),
                "nothing was sent, because this could pay twice: the command that sent transaction {} has not reported \
                 its outcome; wait for it, or end it and run `mesa resolve`",
                transaction.id
            );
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
            if can_apply(journal.get_transaction()) {
                let result = journal.resolve_transaction(wallet, Action::Cancel, Commitment::Confirmed).await;
                result.context("nothing new was sent, because an interrupted transaction can still apply")?;
            }
        }
        Ok(())
    }
}
