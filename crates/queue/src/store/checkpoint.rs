//! The statements with which [`crate::checkpoint`] detects a lost commit, and stops and resumes the queue.

use std::collections::BTreeSet;

use mesa_types::{ChainId, TransactionId};

use super::{Binding, Store, build_checkpoint_insertion, encode_json, encode_text};
use crate::QueueError;
use crate::database::Parameter::{self, Integer};
use crate::database::Statement;

impl Store {
    /// Returns the store's marker. A store of 0.4.0 gets one, and a checkpoint at `chain_nonce`.
    pub(crate) async fn open_checkpoint(&self, chain_nonce: u64) -> Result<u32, QueueError> {
        loop {
            match self.0.fetch_rows::<(i64, i64)>(Statement::new("read_checkpoint", [])).await?.pop() {
                Some((marker, _)) => return Ok(marker as u32),
                None => self.0.execute_statement(build_checkpoint_insertion(chain_nonce)).await?,
            };
        }
    }

    /// Returns the first unchecked nonce.
    pub(crate) async fn read_checkpoint(&self) -> Result<u64, QueueError> {
        let row = self.0.fetch_rows::<(i64, i64)>(Statement::new("read_checkpoint", [])).await?.pop();
        row.map(|(_, nonce)| nonce as u64)
            .ok_or_else(|| QueueError::from_store("the checkpoint's row is missing"))
    }

    pub(crate) fn get_last_binding(&self) -> Option<Binding> {
        self.1.lock().clone()
    }

    pub(crate) fn clear_last_binding(&self) {
        *self.1.lock() = None;
    }

    pub(super) fn encode_last_id(&self) -> Parameter {
        self.1
            .lock()
            .as_ref()
            .map_or(encode_text("checkpoint"), |binding| encode_text(binding.transaction_id))
    }

    pub(super) fn build_checkpoint_update(&self, token: &str, nonce: u64) -> Statement {
        Statement::new("raise_checkpoint", [encode_text(token), self.encode_last_id(), Integer(nonce as i64)])
    }

    /// Has no effect without the lease, or if the store lacks the last binding.
    pub(crate) async fn raise_checkpoint(&self, token: &str, nonce: u64) -> Result<(), QueueError> {
        self.0.execute_statement(self.build_checkpoint_update(token, nonce)).await.map(drop)
    }

    /// Returns the first of `ids` that the store lacks.
    pub(crate) async fn find_missing_id(
        &self,
        ids: &[TransactionId],
    ) -> Result<Option<TransactionId>, QueueError> {
        if ids.is_empty() {
            return Ok(None);
        }
        let statement = Statement::new("read_transaction_ids", [encode_json(ids)]);
        let rows = BTreeSet::from_iter(self.0.fetch_rows::<(String,)>(statement).await?);
        Ok(ids.iter().copied().find(|id| !rows.contains(&(id.to_string(),))))
    }

    /// Whether a worker of release 0.4.0 has written to the store.
    pub(crate) async fn is_from_release_0_4_0(&self) -> Result<bool, QueueError> {
        Ok(!self.0.fetch_rows::<(i64,)>(Statement::new("find_release_0_4_0_row", [])).await?.is_empty())
    }

    pub(crate) async fn stop_queue(&self, missing_id: TransactionId) -> Result<(), QueueError> {
        let stop = Statement::new("stop_queue", [encode_text(missing_id)]);
        self.0.commit_statements(vec![Statement::new("revoke_lease", []), stop]).await.map(drop)
    }

    /// Ends each of `paid_ids` that has no outcome, and takes the nonces below `chain_nonce` as checked.
    pub(crate) async fn resume_queue(
        &self,
        chain_id: ChainId,
        chain_nonce: u64,
        paid_ids: &BTreeSet<&str>,
    ) -> Result<(), QueueError> {
        let row_id = TransactionId(rand::random());
        let payments = Vec::from_iter(paid_ids.iter().map(|payment_id| [*payment_id, "", ""]));
        let statements = vec![
            Statement::new("revoke_lease", []),
            Statement::new("insert_payments", [encode_json(payments), encode_text(chain_id)]),
            Statement::new("insert_forgotten_row", [encode_text(row_id), encode_json(paid_ids)]),
            Statement::new("bind_forgotten_payments", [encode_json(paid_ids), encode_text(row_id)]),
            Statement::new("resume_queue", [Integer(chain_nonce as i64)]),
        ];
        self.0.commit_statements(statements).await.map(drop)
    }
}
