//! Drives journaled transactions to a proven end, and keeps new ones from repeating or overtaking them.

use anyhow::{Context, ensure};
use mesa_api::methods::GetWallet;
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{Client, Resolution, SignedTransaction, Wallet};
use mesa_types::{Code, Envelope, Instruction, Slot, Transaction, TransactionBody, TransactionId, WalletId};

use super::{Attempt, FinalOutcome, Journal, JournalState, PENDING_EXTENSION, Record, StateDirectory};
use crate::wallet::format::format_name;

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
        Instruction::PlaceOrder { quote, .. } => quote.client_order_id = 0,
        Instruction::PlaceExpiringOrder { quote, expiry_slot, .. } => {
            (quote.client_order_id, *expiry_slot) = (0, Slot(0))
        }
        _ => {}
    }
    instruction
}

/// Whether the two transactions have the same instruction, apart from its generated fields.
fn have_equal_instructions(first: &SignedTransaction, second: &SignedTransaction) -> bool {
    let decode_instruction = |transaction: &SignedTransaction| {
        Some(clear_generated_fields(Transaction::decode(&transaction.bytes).ok()?.body.instruction))
    };
    decode_instruction(first).is_some_and(|instruction| Some(instruction) == decode_instruction(second))
}

/// Whether `later`, which executed in `slot`, repeated the expired transaction `earlier` with its nonce.
fn is_repetition(earlier: &SignedTransaction, later: &SignedTransaction, slot: Slot) -> bool {
    earlier.envelope.nonce == later.envelope.nonce
        && earlier.envelope.expiry_slot <= slot
        && have_equal_instructions(earlier, later)
}

impl JournalState {
    /// Lists the attempts that have `instruction`, whose generated fields are cleared.
    pub(super) fn list_equal_attempts(&self, instruction: &Instruction) -> anyhow::Result<Vec<&Attempt>> {
        let equal =
            self.list_instructions(|_, earlier| clear_generated_fields(earlier.clone()) == *instruction)?;
        Ok(equal.into_iter().map(|(attempt, _)| attempt).collect())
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
            let chain_nonce = state.value.get_nonce(earlier.get_sequence().is_trade);
            anyhow::Ok(
                [chain_nonce, own_nonce.unwrap_or(chain_nonce)] == [earlier.nonce; 2]
                    && earlier.expiry_slot <= state.context.slot,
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

    /// Removes the journals of the interrupted commands that the journaled `transaction` repeats, because resolving them
    /// would permit one more payment. Each is proven not to have applied: by its recorded ending, or because
    /// `transaction` consumed its nonce in the proven `execution_slot`.
    pub fn remove_repeated(&self, transaction: &SignedTransaction, execution_slot: Option<Slot>) {
        let journals = self.read_journals(&format!("{}.", transaction.envelope.wallet), PENDING_EXTENSION);
        for (path, journal_state) in journals.unwrap_or_default() {
            let ([attempt], None) = (&journal_state.attempts[..], &journal_state.payout_id) else { continue };
            let earlier = &attempt.transaction;
            let is_repeated = match attempt.may_have_applied() {
                true => execution_slot.is_some_and(|slot| is_repetition(earlier, transaction, slot)),
                // An earlier draft that is submitted again is no repetition.
                false => {
                    earlier.envelope.nonce <= transaction.envelope.nonce
                        && have_equal_instructions(earlier, transaction)
                }
            };
            if is_repeated && earlier.id != transaction.id {
                mesa_files::remove_durably(&path).ok();
            }
        }
    }

    /// Like [`Self::remove_repeated`] for the rows of `payout`. An applied row also excludes any other transaction with
    /// its nonce.
    pub fn remove_repeated_by_rows(&self, wallet: WalletId, payout: &JournalState) -> anyhow::Result<()> {
        for (path, journal_state) in self.read_journals(&format!("{wallet}."), PENDING_EXTENSION)? {
            let ([attempt], None) = (&journal_state.attempts[..], &journal_state.payout_id) else { continue };
            let body = Transaction::decode(&attempt.transaction.bytes)?.body;
            let has_consumed_nonce = |row: &Attempt| {
                matches!(row.ending, Some(FinalOutcome::Applied { .. }))
                    && row.earlier_chain_id.is_none()
                    && row.transaction.envelope.nonce == body.envelope.nonce
                    && row.transaction.id != attempt.transaction.id
            };
            let is_repetition = |row: &&Attempt| {
                row.may_have_applied() && row.transaction.envelope.nonce >= body.envelope.nonce
            };
            let rows = payout.list_equal_attempts(&clear_generated_fields(body.instruction))?;
            if (!attempt.may_have_applied() || payout.attempts.iter().any(has_consumed_nonce))
                && rows.iter().any(is_repetition)
            {
                mesa_files::remove_durably(&path).ok();
            }
        }
        Ok(())
    }

    /// Whether the journaled transaction `later_id`, which executed in `slot`, repeated the expired `transaction`.
    pub fn is_repeated_by(
        &self,
        transaction: &SignedTransaction,
        later_id: TransactionId,
        slot: Slot,
    ) -> anyhow::Result<bool> {
        Ok(self.find_transaction(later_id)?.is_some_and(|later| is_repetition(transaction, &later, slot)))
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
            let chain_nonce = state.value.get_nonce(wallet.get_sequence().is_trade);
            wallet.observe_chain_nonce(chain_nonce);
            let can_apply = |transaction: &SignedTransaction| {
                let Envelope { nonce, expiry_slot, .. } = transaction.envelope;
                transaction.envelope.get_sequence() == wallet.get_sequence()
                    && nonce >= chain_nonce
                    && expiry_slot > state.context.slot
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
