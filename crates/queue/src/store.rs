//! The queue's durable state. Each commit is atomic, and its number of statements does not depend on that of the
//! payments.

mod checkpoint;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::time::Duration;

use mesa_client::generate_salt;
use mesa_types::{ChainId, Code, Instruction, Slot, TransactionId, WalletId};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::database::Parameter::{self, Integer, Text};
use crate::database::{Database, Statement};
use crate::terms::{Terms, check_input, decode_instruction};
use crate::{PaymentOutcome, QueueError};

const SCHEMA_VERSION: i64 = 1;

fn encode_json(value: impl Serialize) -> Parameter {
    Text(format_json(value))
}

fn format_json(value: impl Serialize) -> String {
    serde_json::to_string(&value).expect("lists of strings and integers are valid JSON")
}

fn encode_payment_pairs<'a>(bindings: impl IntoIterator<Item = &'a Binding>) -> Parameter {
    let list_pairs = |binding: &'a Binding| binding.payment_ids.iter().map(|id| (id, binding.transaction_id));
    encode_json(Vec::from_iter(bindings.into_iter().flat_map(list_pairs)))
}

fn build_outcome_update(executions: &[(&Binding, &Execution)]) -> Statement {
    let rows = executions.iter().map(|(binding, Execution { slot, height, codes })| {
        (binding.transaction_id, slot.0, height, format_json(codes))
    });
    Statement::new("record_outcomes", [encode_json(Vec::from_iter(rows))]).expect_rows(executions.len())
}

fn build_checkpoint_insertion(nonce: u64) -> Statement {
    Statement::new("insert_checkpoint", [Integer(generate_salt().into()), Integer(nonce as i64)])
}

fn list_executions(resolutions: &[(Binding, Ending)]) -> Vec<(&Binding, &Execution)> {
    let executions = resolutions.iter().filter_map(|(binding, ending)| match ending {
        Ending::Executed(execution) => Some((binding, execution)),
        Ending::Excluded { .. } => None,
    });
    executions.collect()
}

fn encode_text(value: impl ToString) -> Parameter {
    Text(value.to_string())
}

fn decode_json<T: DeserializeOwned>(json: &str) -> Result<T, QueueError> {
    serde_json::from_str(json).map_err(QueueError::from_store)
}

fn parse_text<T: FromStr<Err: ToString>>(text: &str) -> Result<T, QueueError> {
    text.parse().map_err(QueueError::from_store)
}

/// The row of `mesa_queue`.
pub(crate) struct QueueState {
    pub wallet: i64,
    pub chain_id: ChainId,
    pub revision: i64,
    /// Empty if no worker has the lease.
    pub lease_token: String,
    /// Why a dispatcher last gave up its lease. Empty once a transaction has executed since.
    pub last_error: String,
    /// Set once the queue has stopped.
    pub missing_transaction_id: Option<TransactionId>,
}

/// A stored transaction, and the payments that are bound to it in the order of its results.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Binding {
    pub transaction_id: TransactionId,
    pub payment_ids: Vec<String>,
    pub encoding: Vec<u8>,
}

/// The proven and finalized execution of a transaction.
pub(crate) struct Execution {
    pub slot: Slot,
    pub height: u64,
    pub codes: Vec<Code>,
}

/// How a transaction ended.
pub(crate) enum Ending {
    Executed(Execution),
    /// A finalized block at or below `height` proves that it has not executed and never will.
    Excluded {
        height: u64,
        is_superseded: bool,
    },
}

/// A payment id with its final result.
pub(crate) type PaymentResult = (String, Result<PaymentOutcome, QueueError>);

/// The binding is the latest that this worker has stored. If the store loses it, no further one is stored.
pub(crate) struct Store(Database, Mutex<Option<Binding>>);

impl Store {
    /// Creates the tables for `wallet` on `chain_id`, and fails if they exist. `nonce` is the wallet's next one.
    pub(crate) async fn create(
        location: &str,
        wallet: WalletId,
        nonce: u64,
        chain_id: ChainId,
        lock_timeout: Duration,
    ) -> Result<(), QueueError> {
        let database = Database::new(location, true, lock_timeout)?;
        let row = [Integer(SCHEMA_VERSION), Integer(wallet.0.into()), encode_text(chain_id)];
        let mut statements = Vec::from(["lock_schema", "create_queue"].map(|name| Statement::new(name, [])));
        statements.push(Statement::new("insert_queue", row).expect_rows(1));
        statements.extend(
            ["create_payments", "index_payments", "create_transactions", "index_transactions"]
                .map(|name| Statement::new(name, [])),
        );
        statements.push(build_checkpoint_insertion(nonce));
        let is_created =
            !database.locate_store(wallet, chain_id).await? && database.commit_statements(statements).await?;
        database.close().await;
        check_input(is_created, || {
            "the queue's store exists already; call create_store once, and then only open".into()
        })
    }

    /// Finds the tables, and checks their version and their wallet.
    pub(crate) async fn open(
        location: &str,
        wallet: WalletId,
        chain_id: ChainId,
        lock_timeout: Duration,
    ) -> Result<Self, QueueError> {
        let database = Database::new(location, false, lock_timeout)?;
        check_input(database.locate_store(wallet, chain_id).await?, || {
            "store names no queue's store; correct its path, or its database, role and search_path, or call \
             create_store once if the queue is new"
                .into()
        })?;
        for (version,) in database.fetch_rows::<(i64,)>(Statement::new("read_version", [])).await? {
            if version != SCHEMA_VERSION {
                let message = format!("the queue's store has version {version}, expected {SCHEMA_VERSION}");
                return Err(QueueError::InvalidInput(message));
            }
        }
        let store = Self(database, None.into());
        let stored_wallet = store.read_state().await?.wallet;
        if stored_wallet != i64::from(wallet.0) {
            let message = format!("the queue's store belongs to wallet {stored_wallet}, expected {wallet}");
            return Err(QueueError::InvalidInput(message));
        }
        Ok(store)
    }

    pub(crate) async fn close(&self) {
        self.0.close().await;
    }

    pub(crate) async fn read_state(&self) -> Result<QueueState, QueueError> {
        let row =
            self.0.fetch_rows::<(_, String, _, _, _, String)>(Statement::new("read_state", [])).await?.pop();
        let (wallet, chain_id, revision, lease_token, last_error, missing_id) =
            row.ok_or_else(|| QueueError::from_store("mesa_queue is empty, expected one row"))?;
        let missing_transaction_id = (!missing_id.is_empty()).then(|| parse_text(&missing_id)).transpose()?;
        Ok(QueueState {
            wallet,
            chain_id: parse_text(&chain_id)?,
            revision,
            lease_token,
            last_error,
            missing_transaction_id,
        })
    }

    /// Returns the transactions of `chain_id` that no block up to `confirmed_height` has ended.
    pub(crate) async fn read_unsettled_bindings(
        &self,
        chain_id: ChainId,
        confirmed_height: u64,
    ) -> Result<Vec<Binding>, QueueError> {
        let parameters = [encode_text(chain_id), Integer(confirmed_height as i64)];
        self.fetch_bindings(Statement::new("read_unsettled_transactions", parameters)).await
    }

    /// Moves the store from the chain `previous` to `successor`, unless another worker has moved it. Each outcome above
    /// `confirmed_height` is lost, and the executions in `resolutions` replace what is stored.
    pub(crate) async fn change_chain(
        &self,
        previous: ChainId,
        successor: ChainId,
        confirmed_height: u64,
        final_nonce: u64,
        resolutions: &[(Binding, Ending)],
    ) -> Result<(), QueueError> {
        let kept = list_executions(resolutions);
        // The kept blocks can have several transactions of one payment. An applied one is listed last.
        let mut results = BTreeSet::new();
        for (binding, Execution { height, codes, .. }) in &kept {
            let payments = binding.payment_ids.iter().zip(codes);
            results.extend(
                payments.map(|(id, code)| (*code == Code::Applied, height, id, binding.transaction_id)),
            );
        }
        let mut pairs = BTreeMap::new();
        pairs.extend(
            results.into_iter().map(|(_, _, payment_id, transaction_id)| (payment_id, transaction_id)),
        );
        let kept_ids = Vec::from_iter(kept.iter().map(|(binding, _)| binding.transaction_id));
        let statements = vec![
            Statement::new("change_chain", [encode_text(previous), encode_text(successor)]).expect_rows(1),
            Statement::new("lower_checkpoint", [Integer(final_nonce as i64)]),
            Statement::new("mark_lost_outcomes", [encode_text(previous), Integer(confirmed_height as i64)]),
            Statement::new("reopen_transactions", [encode_json(kept_ids)]),
            build_outcome_update(&kept),
            Statement::new("rebind_payments", [encode_json(Vec::from_iter(pairs))]),
        ];
        self.0.commit_statements(statements).await.map(drop)
    }

    /// Inserts those of `payments` whose id is new, and returns their number. The ids must be sorted, or two
    /// PostgreSQL sessions could deadlock.
    pub(crate) async fn insert_payments(
        &self,
        chain_id: ChainId,
        payments: &[(&str, &Terms)],
    ) -> Result<usize, QueueError> {
        let rows =
            Vec::from_iter(payments.iter().map(|(id, terms)| [*id, &terms.instruction, &terms.resources]));
        let statement = Statement::new("insert_payments", [encode_json(rows), encode_text(chain_id)]);
        Ok(self.0.execute_statement(statement).await? as usize)
    }

    /// Returns the id, the hexadecimal instruction and the bound transaction's id of each of `payment_ids`.
    pub(crate) async fn read_payments(
        &self,
        payment_ids: &[&str],
    ) -> Result<Vec<(String, String, Option<String>)>, QueueError> {
        self.0.fetch_rows(Statement::new("read_payments", [encode_json(payment_ids)])).await
    }

    /// Returns each payment's result in its bound transaction, if that has an outcome. After a recovery, other
    /// transactions may list the payment too.
    pub(crate) async fn read_results(
        &self,
        transaction_ids: &BTreeMap<&str, &str>,
    ) -> Result<Vec<PaymentResult>, QueueError> {
        let statement =
            Statement::new("read_outcomes", [encode_json(BTreeSet::from_iter(transaction_ids.values()))]);
        self.fetch_results(statement, |payment_id, id| transaction_ids.get(payment_id) == Some(&id)).await
    }

    /// Returns the results that were recorded after `previous_revision`, up to `last_revision`.
    pub(crate) async fn read_new_results(
        &self,
        previous_revision: i64,
        last_revision: i64,
    ) -> Result<Vec<PaymentResult>, QueueError> {
        let range = [Integer(previous_revision), Integer(last_revision)];
        self.fetch_results(Statement::new("read_new_outcomes", range), |_, _| true).await
    }

    /// `is_selected` gets the ids of a payment and of a transaction that lists it.
    async fn fetch_results(
        &self,
        statement: Statement,
        is_selected: impl Fn(&str, &str) -> bool,
    ) -> Result<Vec<PaymentResult>, QueueError> {
        let rows = self.0.fetch_rows::<(String, String, i64, i64, String, String, String)>(statement).await?;
        let mut results = Vec::new();
        for (row_id, chain_id, slot, height, codes, recovery_status, payment_ids) in rows {
            let (transaction_id, chain_id) = (parse_text(&row_id)?, parse_text(&chain_id)?);
            let (slot, height, codes) = (Slot(slot as u64), height as u64, decode_json::<Vec<Code>>(&codes)?);
            let payments = decode_json::<Vec<String>>(&payment_ids)?.into_iter().enumerate();
            for (payment_index, payment_id) in payments.filter(|(_, id)| is_selected(id, &row_id)) {
                let result = match (recovery_status.as_str(), codes.get(payment_index)) {
                    ("abandoned", _) => Err(QueueError::PaymentAbandoned { payment_id: payment_id.clone() }),
                    ("forgotten", _) => Err(QueueError::OutcomeForgotten { payment_id: payment_id.clone() }),
                    ("", Some(&code)) => {
                        Ok(PaymentOutcome { code, chain_id, transaction_id, payment_index, slot, height })
                    }
                    ("", None) => {
                        Err(QueueError::from_store(format!("transaction {row_id} has too few codes")))
                    }
                    _ => Err(QueueError::OutcomeLost { payment_id: payment_id.clone(), transaction_id }),
                };
                results.push((payment_id, result));
            }
        }
        Ok(results)
    }

    /// Takes the lease if the store is still at `revision` and on `chain_id`.
    pub(crate) async fn acquire_lease(
        &self,
        token: &str,
        revision: i64,
        chain_id: ChainId,
    ) -> Result<bool, QueueError> {
        let parameters = [encode_text(token), Integer(revision), encode_text(chain_id)];
        Ok(self.0.execute_statement(Statement::new("acquire_lease", parameters)).await? == 1)
    }

    pub(crate) async fn renew_lease(&self, token: &str) -> Result<(), QueueError> {
        check_lease(self.0.execute_statement(Statement::new("renew_lease", [encode_text(token)])).await? == 1)
    }

    /// Does not renew the lease, and fails if another worker has taken it.
    pub(crate) async fn report_error(&self, token: &str, last_error: &str) -> Result<(), QueueError> {
        let statement = Statement::new("report_error", [encode_text(token), encode_text(last_error)]);
        check_lease(self.0.execute_statement(statement).await? == 1)
    }

    /// Has no effect if another worker has the lease.
    pub(crate) async fn release_lease(&self, token: &str, last_error: &str) -> Result<(), QueueError> {
        // PostgreSQL refuses a NUL and what its encoding lacks, which a validator's error message could contain.
        let last_error = last_error.replace(|character| !('\x01'..='\x7f').contains(&character), "?");
        let parameters = [encode_text(token), Text(last_error)];
        self.0.execute_statement(Statement::new("release_lease", parameters)).await.map(drop)
    }

    /// Reads the `limit` oldest unbound payments, and returns those that can be sent on `chain_id`. It abandons those of an
    /// earlier chain, because an id from a lost block can name another account, wallet or hold here. A malformed one fails.
    pub(crate) async fn select_payments(
        &self,
        token: &str,
        chain_id: ChainId,
        limit: usize,
    ) -> Result<Vec<(String, Instruction)>, QueueError> {
        let statement = Statement::new("read_unbound_payments", [Integer(limit as i64)]);
        let rows = self.0.fetch_rows::<(String, String, String, String)>(statement).await?;
        let (chain_id, mut payments) = (chain_id.to_string(), Vec::new());
        let (mut abandoned_ids, mut malformed_ids) = (Vec::new(), Vec::new());
        for (payment_id, instruction, _, payment_chain_id) in rows {
            if payment_chain_id != chain_id {
                abandoned_ids.push(payment_id);
            } else if let Some(instruction) = decode_instruction(&instruction)? {
                payments.push((payment_id, instruction));
            } else {
                malformed_ids.push(payment_id);
            }
        }
        let codes = vec![Code::Malformed; malformed_ids.len()];
        self.reject_payments(token, abandoned_ids, &[], "abandoned").await?;
        self.reject_payments(token, malformed_ids, &codes, "").await?;
        Ok(payments)
    }

    async fn reject_payments(
        &self,
        token: &str,
        payment_ids: Vec<String>,
        codes: &[Code],
        recovery_status: &str,
    ) -> Result<(), QueueError> {
        if payment_ids.is_empty() {
            return Ok(());
        }
        let (row_id, payment_count) = (TransactionId(rand::random()), payment_ids.len());
        let row = [
            encode_text(row_id),
            encode_json(codes),
            encode_text(recovery_status),
            encode_json(&payment_ids),
        ];
        let binding = Binding { transaction_id: row_id, payment_ids, encoding: Vec::new() };
        let statements = vec![
            Statement::new("renew_lease", [encode_text(token)]).expect_rows(1),
            Statement::new("insert_rejection", row),
            Statement::new("bind_payments", [encode_payment_pairs([&binding])]).expect_rows(payment_count),
        ];
        check_lease(self.0.commit_statements(statements).await?)
    }

    /// Returns the transactions that have not ended.
    pub(crate) async fn read_open_bindings(&self) -> Result<Vec<Binding>, QueueError> {
        self.fetch_bindings(Statement::new("read_open_transactions", [])).await
    }

    async fn fetch_bindings(&self, statement: Statement) -> Result<Vec<Binding>, QueueError> {
        let decode_row = |(transaction_id, payment_ids, encoding): (String, String, String)| {
            Ok(Binding {
                transaction_id: parse_text(&transaction_id)?,
                payment_ids: decode_json(&payment_ids)?,
                encoding: hex::decode(encoding).map_err(QueueError::from_store)?,
            })
        };
        self.0.fetch_rows(statement).await?.into_iter().map(decode_row).collect()
    }

    /// Stores all `bindings`, or none if one of their payments is bound. Send the transactions only after this succeeds.
    pub(crate) async fn bind_payments(
        &self,
        token: &str,
        chain_id: ChainId,
        bindings: &[Binding],
    ) -> Result<(), QueueError> {
        let rows = bindings.iter().map(|Binding { transaction_id, payment_ids, encoding }| {
            (transaction_id, format_json(payment_ids), hex::encode(encoding))
        });
        let payment_count = bindings.iter().map(|binding| binding.payment_ids.len()).sum();
        let statements = vec![
            Statement::new("renew_lease_if_stored", [encode_text(token), self.encode_last_id()])
                .expect_rows(1),
            Statement::new("insert_transactions", [encode_json(Vec::from_iter(rows)), encode_text(chain_id)]),
            Statement::new("bind_payments", [encode_payment_pairs(bindings)]).expect_rows(payment_count),
        ];
        if !self.0.commit_statements(statements).await? {
            return Err(QueueError::from_store(
                "another worker has taken the lease, or the store has lost a commit",
            ));
        }
        *self.1.lock() = bindings.last().cloned();
        Ok(())
    }

    /// Records how each transaction ended, unbinds the payments of the excluded ones, and raises the checkpoint to
    /// `checked_nonce`.
    pub(crate) async fn record_resolutions(
        &self,
        token: &str,
        resolutions: &[(Binding, Ending)],
        checked_nonce: u64,
    ) -> Result<(), QueueError> {
        let (executions, mut excluded, mut rows) = (list_executions(resolutions), Vec::new(), Vec::new());
        for (binding, ending) in resolutions {
            if let Ending::Excluded { height, .. } = ending {
                excluded.push(binding);
                rows.push((binding.transaction_id, height));
            }
        }
        let renewal = if executions.is_empty() { "renew_lease" } else { "renew_lease_and_clear_error" };
        let mut statements = vec![Statement::new(renewal, [encode_text(token)]).expect_rows(1)];
        if !executions.is_empty() {
            statements.push(build_outcome_update(&executions));
        }
        if !excluded.is_empty() {
            statements
                .push(Statement::new("record_exclusions", [encode_json(&rows)]).expect_rows(rows.len()));
            statements.push(Statement::new("unbind_payments", [encode_payment_pairs(excluded)]));
        }
        statements.extend((checked_nonce > 0).then(|| self.build_checkpoint_update(token, checked_nonce)));
        check_lease(self.0.commit_statements(statements).await?)
    }
}

fn check_lease(is_committed: bool) -> Result<(), QueueError> {
    is_committed.then_some(()).ok_or_else(|| QueueError::from_store("another worker has taken the lease"))
}
