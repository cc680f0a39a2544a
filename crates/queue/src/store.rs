//! The queue's durable state. Each method is one read or one atomic commit.

#[cfg(test)]
mod tests;

use std::str::FromStr;
use std::time::Duration;

use mesa_types::predecessor::PredecessorTip;
use mesa_types::{ChainId, Code, Instruction, Slot, TransactionId, WalletId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::database::Parameter::{self, Integer, Text};
use crate::database::{Database, Statement};
use crate::terms::Terms;
use crate::{PaymentOutcome, QueueError};

const SCHEMA_VERSION: i64 = 1;

fn encode_json(value: impl Serialize) -> Parameter {
    Text(serde_json::to_string(&value).expect("a list of strings is valid JSON"))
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

/// A payment id with its final result.
pub(crate) type PaymentResult = (String, Result<PaymentOutcome, QueueError>);

pub(crate) struct Store(Database);

impl Store {
    /// Creates the tables for `wallet` on `chain_id` unless they exist, and checks their version and their wallet.
    pub(crate) async fn open(
        location: &str,
        wallet: WalletId,
        chain_id: ChainId,
        lock_timeout: Duration,
    ) -> Result<Self, QueueError> {
        let database = Database::new(location, lock_timeout)?;
        let row = [Integer(SCHEMA_VERSION), Integer(wallet.0.into()), encode_text(chain_id)];
        let mut statements = Vec::from(["lock_schema", "create_queue"].map(|name| Statement::new(name, [])));
        statements.push(Statement::new("insert_queue", row).expect_rows(1));
        statements.extend(
            ["create_payments", "index_payments", "create_transactions", "index_transactions"]
                .map(|name| Statement::new(name, [])),
        );
        database.commit_statements(statements).await?;
        for (version,) in database.fetch_rows::<(i64,)>(Statement::new("read_version", [])).await? {
            if version != SCHEMA_VERSION {
                let message = format!("the queue's store has version {version}, expected {SCHEMA_VERSION}");
                return Err(QueueError::InvalidInput(message));
            }
        }
        let store = Self(database);
        let stored_wallet = store.read_state().await?.wallet;
        if stored_wallet != i64::from(wallet.0) {
            let message = format!("the queue's store belongs to wallet {stored_wallet}, expected {wallet}");
            return Err(QueueError::InvalidInput(message));
        }
        Ok(store)
    }

    pub(crate) async fn read_state(&self) -> Result<QueueState, QueueError> {
        let row = self.0.fetch_rows::<(_, String, _, _, _)>(Statement::new("read_state", [])).await?.pop();
        let (wallet, chain_id, revision, lease_token, last_error) =
            row.ok_or_else(|| QueueError::from_store("mesa_queue is empty, expected one row"))?;
        Ok(QueueState { wallet, chain_id: parse_text(&chain_id)?, revision, lease_token, last_error })
    }

    /// Moves the store from the chain that ended at `tip` to `successor`, unless another worker has moved it.
    pub(crate) async fn change_chain(
        &self,
        tip: PredecessorTip,
        successor: ChainId,
    ) -> Result<(), QueueError> {
        let statements = vec![
            Statement::new("change_chain", [encode_text(tip.chain_id), encode_text(successor)])
                .expect_rows(1),
            Statement::new("mark_lost_outcomes", [encode_text(tip.chain_id), Integer(tip.height as i64)]),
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

    /// Returns the results of the payments of those of `transaction_ids` that have an outcome.
    pub(crate) async fn read_results(
        &self,
        transaction_ids: &[&str],
    ) -> Result<Vec<PaymentResult>, QueueError> {
        self.fetch_results(Statement::new("read_outcomes", [encode_json(transaction_ids)])).await
    }

    /// Returns the results that were recorded after `previous_revision`, up to `last_revision`.
    pub(crate) async fn read_new_results(
        &self,
        previous_revision: i64,
        last_revision: i64,
    ) -> Result<Vec<PaymentResult>, QueueError> {
        let range = [Integer(previous_revision), Integer(last_revision)];
        self.fetch_results(Statement::new("read_new_outcomes", range)).await
    }

    async fn fetch_results(&self, statement: Statement) -> Result<Vec<PaymentResult>, QueueError> {
        let rows = self.0.fetch_rows::<(String, String, i64, i64, String, String, String)>(statement).await?;
        let mut results = Vec::new();
        for (transaction_id, chain_id, slot, height, codes, recovery_status, payment_ids) in rows {
            let payment_ids = decode_json::<Vec<String>>(&payment_ids)?.into_iter();
            if recovery_status == "abandoned" {
                results.extend(
                    payment_ids.map(|id| (id.clone(), Err(QueueError::PaymentAbandoned { payment_id: id }))),
                );
                continue;
            }
            let (transaction_id, chain_id) = (parse_text(&transaction_id)?, parse_text(&chain_id)?);
            let (slot, height) = (Slot(slot as u64), height as u64);
            let payments = payment_ids.zip(decode_json::<Vec<_>>(&codes)?);
            results.extend(payments.enumerate().map(|(payment_index, (payment_id, code))| {
                let result = match recovery_status.as_str() {
                    "" => Ok(PaymentOutcome { code, chain_id, transaction_id, payment_index, slot, height }),
                    _ => Err(QueueError::OutcomeLost { payment_id: payment_id.clone(), transaction_id }),
                };
                (payment_id, result)
            }));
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

    /// Has no effect if another worker has the lease.
    pub(crate) async fn release_lease(&self, token: &str, last_error: &str) -> Result<(), QueueError> {
        // PostgreSQL refuses a NUL, which a validator's error message could contain.
        let parameters = [encode_text(token), Text(last_error.replace('\0', ""))];
        self.0.execute_statement(Statement::new("release_lease", parameters)).await.map(drop)
    }

    /// Reads the `limit` oldest unbound payments, and returns those that were submitted on `chain_id`. It abandons the
    /// others, because an id from a lost block can name another account, wallet or hold on this chain.
    pub(crate) async fn select_payments(
        &self,
        token: &str,
        chain_id: ChainId,
        limit: usize,
    ) -> Result<Vec<(String, Instruction)>, QueueError> {
        let statement = Statement::new("read_unbound_payments", [Integer(limit as i64)]);
        let rows = self.0.fetch_rows::<(String, String, String, String)>(statement).await?;
        let (chain_id, mut payments, mut abandoned_ids) = (chain_id.to_string(), Vec::new(), Vec::new());
        for (payment_id, instruction, _, payment_chain_id) in rows {
            if payment_chain_id == chain_id {
                let bytes = hex::decode(instruction).map_err(QueueError::from_store)?;
                payments.push((payment_id, borsh::from_slice(&bytes).map_err(QueueError::from_store)?));
            } else {
                abandoned_ids.push(payment_id);
            }
        }
        if !abandoned_ids.is_empty() {
            self.abandon_payments(token, &abandoned_ids).await?;
        }
        Ok(payments)
    }

    async fn abandon_payments(&self, token: &str, payment_ids: &[String]) -> Result<(), QueueError> {
        let row_id = TransactionId(rand::random());
        let statements = vec![
            Statement::new("renew_lease", [encode_text(token)]).expect_rows(1),
            Statement::new("insert_abandonment", [encode_text(row_id), encode_json(payment_ids)]),
            Statement::new("bind_payments", [encode_json(payment_ids), encode_text(row_id)])
                .expect_rows(payment_ids.len()),
        ];
        check_lease(self.0.commit_statements(statements).await?)
    }

    /// Returns the transactions without an outcome.
    pub(crate) async fn read_open_bindings(&self) -> Result<Vec<Binding>, QueueError> {
        let decode_row = |(transaction_id, payment_ids, encoding): (String, String, String)| {
            Ok(Binding {
                transaction_id: parse_text(&transaction_id)?,
                payment_ids: decode_json(&payment_ids)?,
                encoding: hex::decode(encoding).map_err(QueueError::from_store)?,
            })
        };
        let rows = self.0.fetch_rows(Statement::new("read_open_transactions", [])).await?;
        rows.into_iter().map(decode_row).collect()
    }

    /// Stores all `bindings`, or none if one of their payments is bound. Send the transactions only after this succeeds.
    pub(crate) async fn bind_payments(
        &self,
        token: &str,
        chain_id: ChainId,
        bindings: &[Binding],
    ) -> Result<(), QueueError> {
        let mut statements = vec![Statement::new("renew_lease", [encode_text(token)]).expect_rows(1)];
        for Binding { transaction_id: id, payment_ids, encoding } in bindings {
            let row = [
                encode_text(id),
                encode_text(chain_id),
                encode_json(payment_ids),
                Text(hex::encode(encoding)),
            ];
            let update = Statement::new("bind_payments", [encode_json(payment_ids), encode_text(id)]);
            statements
                .extend([Statement::new("insert_transaction", row), update.expect_rows(payment_ids.len())]);
        }
        check_lease(self.0.commit_statements(statements).await?)
    }

    /// Records each execution. `None` needs a finalized proof that the transaction never executes, because it unbinds
    /// the payments.
    pub(crate) async fn record_resolutions(
        &self,
        token: &str,
        resolutions: &[(Binding, Option<Execution>)],
    ) -> Result<(), QueueError> {
        let has_execution = resolutions.iter().any(|(_, execution)| execution.is_some());
        let renewal = if has_execution { "renew_lease_and_clear_error" } else { "renew_lease" };
        let mut statements = vec![Statement::new(renewal, [encode_text(token)]).expect_rows(1)];
        for (Binding { transaction_id: id, payment_ids, .. }, execution) in resolutions {
            if let Some(Execution { slot, height, codes }) = execution {
                let row =
                    [encode_text(id), Integer(slot.0 as i64), Integer(*height as i64), encode_json(codes)];
                statements.push(Statement::new("record_outcome", row).expect_rows(1));
            } else {
                let update = Statement::new("unbind_payments", [encode_json(payment_ids), encode_text(id)]);
                statements.push(Statement::new("delete_transaction", [encode_text(id)]).expect_rows(1));
                statements.push(update.expect_rows(payment_ids.len()));
            }
        }
        check_lease(self.0.commit_statements(statements).await?)
    }
}

fn check_lease(is_committed: bool) -> Result<(), QueueError> {
    is_committed.then_some(()).ok_or_else(|| QueueError::from_store("another worker has taken the lease"))
}
