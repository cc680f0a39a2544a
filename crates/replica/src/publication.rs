//! Checks what the replica is about to show clients as finalized against the quorum's signed root.
//!
//! The served-answer check takes the finalized height from these commits, so it cannot notice a wrong one.

use std::collections::VecDeque;

use mesa_types::BlockId;

use crate::{Commit, Effect, PublishedChain, ResultError};

/// Follows the replica's effects, and shares no state with the code that produces them.
#[derive(Default)]
pub(crate) struct PublicationCheck {
    /// The ids and heights of the last finalized block and of the confirmed blocks above it.
    blocks: VecDeque<(BlockId, u64)>,
    finalized_height: u64,
}

impl PublicationCheck {
    /// Fails if `effect` finalizes a block too early, or answers finalized reads from an older block than the last one.
    pub fn check_effect(
        &mut self,
        effect: &Effect,
        published: &impl PublishedChain,
    ) -> Result<(), ResultError> {
        match effect {
            Effect::Commit(Commit::Confirmed(executed, _)) => {
                self.blocks.push_back((executed.block.get_id(), executed.block.get_header().height))
            }
            Effect::Commit(Commit::Finalized(block_id, confirmation)) => {
                let (block_id, root_id) = (*block_id, confirmation.vote.root_id);
                // The core confirms a root before it finalizes that root's ancestors.
                let height =
                    self.find_height(block_id).filter(|height| Some(*height) <= self.find_height(root_id));
                let height = height.ok_or(ResultError::UnprovenFinality { block_id, root_id })?;
                self.blocks.retain(|block| block.1 >= height);
                self.finalized_height = height;
            }
            Effect::ReleaseReads { .. } => {
                let (actual, expected) = (published.get_finalized_height(), self.finalized_height);
                if actual < expected {
                    return Err(ResultError::StaleRead { expected, actual });
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn find_height(&self, block_id: BlockId) -> Option<u64> {
        self.blocks.iter().find(|block| block.0 == block_id).map(|block| block.1)
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::confirmation::SignatureData;
    use mesa_types::{Confirmation, Hash, QuorumSignature, SignerSet, Slot, Vote};

    use super::*;
    use crate::test_blocks::{build_block, build_executed_block};

    struct FinalizedHeight(u64);

    impl PublishedChain for FinalizedHeight {
        fn get_finalized_height(&self) -> u64 {
            self.0
        }
    }

    fn get_id(height: u64) -> BlockId {
        build_block(height, height).get_id()
    }

    fn confirm_heights(last_height: u64) -> PublicationCheck {
        let mut check = PublicationCheck::default();
        for height in 1..=last_height {
            let executed = build_executed_block(&build_block(height, height), &[]).into();
            check
                .check_effect(&Effect::Commit(Commit::Confirmed(executed, None)), &FinalizedHeight(0))
                .unwrap();
        }
        check
    }

    fn finalize_height(
        check: &mut PublicationCheck,
        height: u64,
        root_height: u64,
    ) -> Result<(), ResultError> {
        let vote = Vote {
            slot: Slot(9),
            block_id: get_id(9),
            result_hash: Hash::ZERO,
            root_id: get_id(root_height),
            root_result_hash: Hash::ZERO,
        };
        let signature =
            QuorumSignature { signers: SignerSet::new(1), data: SignatureData::Ed25519(Vec::new()) };
        let commit = Commit::Finalized(get_id(height), Box::new(Confirmation { vote, signature }));
        check.check_effect(&Effect::Commit(commit), &FinalizedHeight(0))
    }

    #[test]
    fn only_a_confirmed_block_up_to_the_root_is_finalized() {
        let mut check = confirm_heights(5);
        finalize_height(&mut check, 1, 2).unwrap();
        finalize_height(&mut check, 2, 2).unwrap();
        for (height, root_height) in [(3, 1), (3, 2), (5, 4), (6, 6), (3, 6)] {
            assert_eq!(
                finalize_height(&mut check, height, root_height),
                Err(ResultError::UnprovenFinality { block_id: get_id(height), root_id: get_id(root_height) })
            );
        }
        assert_eq!(check.blocks.len(), 4);
    }

    #[test]
    fn reads_are_released_only_once_the_last_finalized_block_is_published() {
        let (mut check, release) = (confirm_heights(2), Effect::ReleaseReads { request: 1 });
        finalize_height(&mut check, 1, 2).unwrap();
        assert_eq!(check.check_effect(&release, &FinalizedHeight(1)), Ok(()));
        assert_eq!(
            check.check_effect(&release, &FinalizedHeight(0)),
            Err(ResultError::StaleRead { expected: 1, actual: 0 })
        );
    }
}
