//! Asks the other listed nodes when one node's unproven answer would make an operation fail.

use std::future::ready;
use std::time::Duration;

use futures_util::StreamExt;

use crate::{Client, ClientError, Connection};

impl Client {
    /// Runs `read`, which must have no effect. If it fails, it runs on a client of each listed node alone, and the first
    /// node that succeeds becomes the active one. If none does, the result is the first error. Any node can make `read`
    /// succeed, so it must verify what it returns.
    pub async fn retry_on_each_node<T, E>(&self, read: impl AsyncFn(&Self) -> Result<T, E>) -> Result<T, E> {
        let error = match read(self).await {
            Err(error) if self.get_endpoints().get_count() > 1 => error,
            result => return result,
        };
        let read = &read;
        let read_alone = |connection: Connection| async move {
            let client = self.connect_node(connection.get_address(), Duration::ZERO).await?;
            client.set_old_archives(&self.list_old_archives());
            Ok(Box::pin(read(&client)).await.ok())
        };
        let mut successes =
            self.call_all_nodes(&read_alone).filter_map(|(index, value)| ready(Some(index).zip(value)));
        let (index, value) = successes.next().await.ok_or(error)?;
        self.get_endpoints().set_active_index(index);
        Ok(value)
    }

    /// Like [`Self::retry_verified_call`] for a result that can lack a part whose absence has no proof. It returns one for
    /// which `is_complete` is false only if no listed node supplies another.
    pub(crate) async fn retry_until_complete<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
        is_complete: impl Fn(&T) -> bool,
    ) -> Result<T, ClientError> {
        let first = self.retry_verified_call(&attempt).await?;
        if is_complete(&first) || self.get_endpoints().get_count() == 1 {
            return Ok(first);
        }
        let mut answers = self.call_all_nodes(&attempt).filter(|(_, value)| ready(is_complete(value)));
        let Some((index, value)) = answers.next().await else { return Ok(first) };
        self.get_endpoints().set_active_index(index);
        Ok(value)
    }
}
