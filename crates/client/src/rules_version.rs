//! Proves the chain's rules version and its block time, which `getStatus` and `getBlock` only report.

use mesa_api::ReadOptions;
use mesa_api::methods::GetAccountProof;
use mesa_types::{AccountId, BlockHeader};

use crate::result_proof::verify_result;
use crate::{Client, ClientError, Connection, ProofRoot};

impl Client {
    /// Returns a rules version that the chain is proven to have reached. No proof shows that a block is recent, so the
    /// result is below `min_version` only if no listed node proves that version.
    pub async fn get_verified_rules_version(&self, min_version: u8) -> Result<u8, ClientError> {
        let initial_version = self.get_genesis().genesis.get_initial_rules_version();
        if initial_version >= min_version {
            return Ok(initial_version);
        }
        let read_header = |connection| Box::pin(self.read_proven_header(connection));
        Ok(self
            .retry_until_complete(read_header, |header| header.rules_version >= min_version)
            .await?
            .rules_version)
    }

    /// Returns the time in ms that a confirmed block is proven to have reached.
    pub async fn prove_block_time(&self) -> Result<u64, ClientError> {
        Ok(self.retry_verified_call(|connection| self.read_proven_header(connection)).await?.timestamp_ms)
    }

    pub(crate) async fn read_proven_header(
        &self,
        connection: Connection,
    ) -> Result<BlockHeader, ClientError> {
        // Every chain has an account, and each account proof holds a header.
        let (account, options) = (AccountId(0), ReadOptions::CONFIRMED);
        let header = match connection.read(&GetAccountProof { account }, options).await {
            Err(error) if self.is_withheld(&error) => {
                let height = self.read_confirmed_state(&connection, account, options).await?.0.height;
                self.read_confirmed_headers(&connection, &(height..height + 1)).await?[0]
            }
            response => {
                let proof = response?.value.block;
                let verify = |root: ProofRoot<'_>| verify_result(root, &proof, options);
                self.get_known_sets().verify_proof(&connection, &proof, verify).await?;
                proof.header
            }
        };
        Ok(header)
    }
}
