//! Links the pages of sources to the chain that the validators run, or to the stored chain.

use std::ops::Range;

use anyhow::{Context, ensure};
use mesa_api::methods::GetRawBlocks;
use mesa_api::{RawBlock, ReadOptions};
use mesa_storage::BlockSummary;
use mesa_types::{ChainId, Slot};
use mesa_validator::node_parts::LinkedIds;

use crate::header_links::{HeaderSources, find_last_linked_index};
use crate::sources::Endpoint;
use crate::validator_chain::{Anchor, ValidatorChain, ValidatorTip};

/// The leading blocks of a page that may be stored.
pub(crate) struct LinkedPrefix {
    pub block_count: usize,
    /// Whether over 1/3 of the stake has a descendant of them.
    pub is_proven: bool,
    /// A validator that has such a descendant, and so the right set proofs.
    pub holder_id: Option<usize>,
}

pub(crate) struct ForkCheck {
    chain_id: ChainId,
    pub validators: ValidatorChain,
    /// Whether no validator answered for the last page.
    pub is_unanswered: bool,
    header_sources: HeaderEndpoints,
    /// The last anchor with its ancestors, which serve every page below it.
    linked: Option<(Anchor, LinkedIds)>,
}

impl ForkCheck {
    pub fn new(chain_id: ChainId, validators: ValidatorChain, endpoints: Vec<Endpoint>) -> Self {
        Self {
            chain_id,
            validators,
            is_unanswered: false,
            header_sources: HeaderEndpoints { endpoints, index: 0 },
            linked: None,
        }
    }

    /// Whether the holders of the last anchor also prove the last block of the unverified `page`.
    pub async fn is_page_held(&mut self, page: &[RawBlock]) -> bool {
        let header = &page[page.len() - 1].header;
        self.validators.is_block_held(header, header.compute_id(&self.chain_id)).await
    }

    /// Links the unverified `page` to a block of the validators. Returns `None` if it is above their tip, unless over
    /// 1/3 of the stake is below it, or answers while `requires_holder` is set.
    pub async fn link_to_validators(
        &mut self,
        first_height: u64,
        page: &[RawBlock],
        requires_holder: bool,
    ) -> anyhow::Result<Option<LinkedPrefix>> {
        let tip = self.validators.fetch_tip(first_height).await;
        self.is_unanswered = tip.is_none();
        let Some(tip) = tip else {
            tracing::info!(first_height, block_count = page.len(), "no validator reports its chain");
            return Ok(None);
        };
        if tip.height < first_height {
            ensure!(
                !(tip.is_below_min_height || (requires_holder && tip.is_proven)),
                "the validators' chain ends at height {}",
                tip.height
            );
            return Ok(None);
        }
        let (anchor, mut ids) =
            self.update_anchor(first_height..first_height + page.len() as u64, &tip).await?;
        let result = self.link_to_ids(&mut ids, first_height, page).await;
        self.linked = Some((anchor, ids));
        let block_count = result.with_context(|| format!("the validators have block {}", anchor.block_id))?;
        Ok(Some(LinkedPrefix { block_count, is_proven: anchor.is_proven, holder_id: Some(tip.holder_id) }))
    }

    /// Returns the last anchor if it is above `heights` and the validators do not contradict it, or else a new one.
    async fn update_anchor(
        &mut self,
        heights: Range<u64>,
        tip: &ValidatorTip,
    ) -> anyhow::Result<(Anchor, LinkedIds)> {
        if let Some((anchor, ids)) = self.linked.take()
            && (heights.end..=tip.height).contains(&anchor.height)
        {
            match self.validators.fetch_anchor(anchor.height, anchor.is_proven).await {
                Some(latest) if latest.is_proven && latest.block_id == anchor.block_id => {
                    return Ok((latest, ids));
                }
                Some(latest) if latest.is_proven => {}
                // The validators may have pruned it since.
                _ if anchor.is_proven => return Ok((anchor, ids)),
                Some(latest) if latest == anchor && !tip.is_proven => return Ok((anchor, ids)),
                _ => {}
            }
        }
        let anchor = self.validators.find_anchor(heights.end - 1, tip).await;
        let anchor =
            anchor.with_context(|| format!("the validators agree on no block at height {}", tip.height))?;
        let mut ids = LinkedIds::default();
        ids.insert_id(anchor.height, anchor.block_id);
        Ok((anchor, ids))
    }

    /// Returns the number of leading blocks of `page` that are in `ids` or ancestors of one, and fails without any.
    pub async fn link_to_ids(
        &mut self,
        ids: &mut LinkedIds,
        first_height: u64,
        page: &[RawBlock],
    ) -> anyhow::Result<usize> {
        let page_ids = Vec::from_iter(
            page.iter()
                .map(|block| ids.get_kind().compute_link(&self.chain_id, &block.header, &block.result).id),
        );
        let search =
            find_last_linked_index(ids, &self.chain_id, (first_height, &page_ids), &mut self.header_sources);
        let index = search
            .await
            .with_context(|| format!("no parent ids lead to its block at height {first_height}"))?;
        Ok(index + 1)
    }
}

struct HeaderEndpoints {
    endpoints: Vec<Endpoint>,
    index: usize,
}

impl HeaderSources for HeaderEndpoints {
    fn count_sources(&self) -> usize {
        self.endpoints.len()
    }

    async fn fetch_headers(&mut self, heights: Range<u64>) -> Option<Vec<BlockSummary>> {
        let (mut headers, count) = (Vec::new(), (heights.end - heights.start) as usize);
        while headers.len() < count {
            let limit = Some((count - headers.len()).min(mesa_api::limits::MAX_PAGE_ITEMS) as u32);
            let method = GetRawBlocks {
                first_height: heights.start + headers.len() as u64,
                limit,
                omit_receipts: true,
            };
            let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
            let page = self.endpoints[self.index].read(&method, options).await.ok()?.value;
            if page.is_empty() {
                return None;
            }
            headers
                .extend(page.iter().map(|block| BlockSummary { header: block.header, result: block.result }));
        }
        headers.truncate(count);
        Some(headers)
    }

    fn select_next_source(&mut self) {
        self.index = (self.index + 1) % self.endpoints.len();
    }
}
