//! Proves a range of block headers.

use std::ops::Range;

use mesa_api::methods::{GetHeaders, GetRawBlocks};
use mesa_api::{ErrorCode, ReadOptions, ResultProof};
use mesa_types::BlockHeader;

use crate::proof::require_condition;
use crate::result_proof::verify_result;
use crate::{Client, ClientError, Connection, ProofRoot};

/// The most blocks that are read above the range to find a confirmation.
const MAX_DESCENDANT_COUNT: u64 = 4096;
/// The page size for those blocks.
const DESCENDANT_PAGE_ITEMS: u64 = 4;

impl Connection {
    /// Returns the header at `height`, without a proof. It fails with `history_unavailable` if the block is pruned.
    pub async fn read_header(
        &self,
        height: u64,
        options: ReadOptions,
    ) -> Result<Option<BlockHeader>, ClientError> {
        // A node of an earlier release has only this method.
        let (first_height, limit) = (height, Some(1));
        match self.read(&GetRawBlocks { first_height, limit, omit_receipts: true }, options).await {
            Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => Ok(self
                .read(&GetHeaders { first_height, limit }, options)
                .await?
                .value
                .pop()
                .map(|header| header.0)),
            response => Ok(response?.value.pop().map(|block| block.header)),
        }
    }
}

impl Client {
    /// Like [`Connection::read_header`]. Each node is asked at most once.
    pub async fn read_header(
        &self,
        height: u64,
        options: ReadOptions,
    ) -> Result<Option<BlockHeader>, ClientError> {
        Ok(self
            .race_calls(|connection| async move { connection.read_header(height, options).await })
            .await?
            .1)
    }

    /// Returns the headers at `heights`, which a quorum's signatures prove. This downloads the blocks.
    pub async fn get_verified_headers(&self, heights: Range<u64>) -> Result<Vec<BlockHeader>, ClientError> {
        let heights = &heights;
        self.retry_verified_call(|connection| async move {
            match self.read_proven_headers(&connection, heights).await {
                Err(error) if self.is_withheld(&error) => {
                    self.read_confirmed_headers(&connection, heights).await
                }
                result => result,
            }
        })
        .await
    }

    async fn read_proven_headers(
        &self,
        connection: &Connection,
        heights: &Range<u64>,
    ) -> Result<Vec<BlockHeader>, ClientError> {
        let (mut headers, mut results, mut next_height) = (Vec::new(), Vec::new(), heights.start);
        let confirmation = 'pages: loop {
            let count = heights.end.saturating_sub(next_height).max(DESCENDANT_PAGE_ITEMS);
            let limit = Some(count.min(mesa_api::limits::MAX_PAGE_ITEMS as u64) as u32);
            let method = GetRawBlocks { first_height: next_height, limit, omit_receipts: true };
            let blocks = connection.read(&method, ReadOptions::CONFIRMED).await?.value;
            require_condition(
                !blocks.is_empty() && next_height.saturating_sub(heights.end) < MAX_DESCENDANT_COUNT,
                "no confirmation follows the headers",
            )?;
            for block in blocks {
                require_condition(
                    block.header.height == next_height
                        && block.header.compute_id(&self.get_genesis().chain_id) == block.result.block_id,
                    "a header is another block's",
                )?;
                headers.push(block.header);
                results.push(block.result);
                next_height += 1;
                let is_last = self.get_chain().tip.is_some_and(|tip| tip.height < next_height);
                if next_height >= heights.end && (block.confirmation.is_some() || is_last) {
                    break 'pages block.confirmation;
                }
            }
        };
        let proof = ResultProof { header: headers[0], results, confirmation };
        let verify = |root: ProofRoot<'_>| verify_result(root, &proof, ReadOptions::CONFIRMED);
        self.get_known_sets().verify_proof(connection, &proof, verify).await?;
        headers.retain(|header| heights.contains(&header.height));
        Ok(headers)
    }
}
