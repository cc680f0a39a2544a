//! Both executors side by side, with a third copy of the state that only deltas update.

use mesa_auditor::{Auditor, GenesisValidators};
use mesa_executor::{ExecutionReport, Executor, PreparedBlock, Strategy};
use mesa_types::{Block, ExecutedBlock, Instruction, ReceiptView, Transaction};

use crate::chain::{CHAIN_ID, Chain, Signing};
use crate::properties::{assert_cost_bounds, assert_minimal_delta};

/// The primary executor and the auditor at the same block. Every method panics if they differ.
pub struct ExecutorPair {
    /// The state at the tip.
    pub chain: Chain,
    /// How the latest block ran on the primary.
    pub report: ExecutionReport,
    signing: Signing,
    primary: Executor,
    auditor: Auditor,
}

impl ExecutorPair {
    /// Loads both executors from `chain`.
    pub fn new(chain: Chain, signing: Signing) -> Self {
        let state = chain.load_state();
        assert_eq!(state.compute_hash(), chain.result.state_hash, "the primary's hash after loading");
        let mut auditor =
            Auditor::load_snapshot(&chain.encode_snapshot()[..]).expect("the auditor accepts the state");
        auditor.set_genesis(
            &GenesisValidators::parse_json(&chain.encode_genesis()).expect("the auditor accepts the genesis"),
        );
        Self {
            primary: Executor::new(state, chain.result),
            chain,
            report: ExecutionReport::default(),
            signing,
            auditor,
        }
    }

    /// Executes a child of the tip.
    pub fn execute_block(&mut self, block: Block, strategy: Strategy) -> ExecutedBlock {
        let (checker, header) = (self.auditor.get_checker(), block.get_header().encode());
        let (checked, prepared) = match self.signing {
            Signing::Real => (
                checker.check_block(&header, block.get_payload()),
                PreparedBlock::new(&CHAIN_ID, block, strategy),
            ),
            Signing::Simulated => {
                let has_valid_signatures = |entry| {
                    Transaction::decode(entry).is_ok_and(|transaction| {
                        transaction
                            .authorizations
                            .iter()
                            .all(|authorization| authorization.signature.0[63] == 0)
                    })
                };
                let verdicts: Vec<bool> = block.iter_entries().map(has_valid_signatures).collect();
                (
                    checker.check_block_with_verdicts(&header, block.get_payload(), &verdicts),
                    PreparedBlock::with_verifier(&CHAIN_ID, block, strategy, |checks| {
                        checks.iter().map(|check| check.signature.0[63] == 0).collect()
                    }),
                )
            }
        };
        let audit = self
            .auditor
            .execute_block(&checked.expect("the auditor accepts the block"))
            .expect("the invariants hold");
        let executed;
        (executed, self.report) = self.primary.execute_block(&prepared, false);
        let slot = executed.block.get_header().slot;
        for (index, (receipt, mut audited)) in executed.receipts.iter().zip(audit.iter_receipts()).enumerate()
        {
            assert!(
                receipt.as_bytes() == audited,
                "slot {slot}, entry {index}: {:?}\nprimary: {:?}\nauditor: {:?}",
                prepared.iter_entries().nth(index),
                describe_receipt(receipt),
                ReceiptView::decode_prefix(&mut audited).map(describe_receipt),
            );
        }
        assert_eq!(executed.result.state_hash.0, audit.state_hash, "state_hash of slot {slot}");
        assert_eq!(executed.result.compute_hash().0, audit.result_hash, "result_hash of slot {slot}");
        assert_minimal_delta(&self.chain.tables, &executed.delta);
        assert_cost_bounds(&executed);
        self.chain.advance_chain(&executed);
        executed
    }

    /// Signs (sender, instruction) pairs and executes them as one block, through the scheduler.
    pub fn execute_instructions(
        &mut self,
        instructions: impl IntoIterator<Item = (u32, Instruction)>,
    ) -> ExecutedBlock {
        self.execute_block(
            self.chain.build_block(&self.chain.sign_all(self.signing, instructions)),
            Strategy::Parallel,
        )
    }

    /// Rolls both executors back to `ancestor`, an earlier value of `self.chain`.
    pub fn roll_back_to(&mut self, ancestor: Chain) {
        self.primary.roll_back_to(ancestor.result.block_id);
        self.auditor.rollback_to(&ancestor.result.block_id.0).expect("the auditor holds the ancestor");
        assert_eq!(
            self.primary.as_state().compute_hash(),
            ancestor.result.state_hash,
            "state_hash after a rollback"
        );
        self.chain = ancestor;
    }

    /// Finalizes `ancestor`, an earlier value of `self.chain`.
    pub fn finalize_block(&mut self, ancestor: &Chain) {
        self.primary.finalize_block(ancestor.result.block_id);
        self.auditor.finalize_block(&ancestor.result.block_id.0).expect("the auditor holds the ancestor");
    }

    /// Reloads both executors from the state that the deltas built, as a restart does. This recomputes every
    /// hash, and the auditor checks the invariants over the whole state.
    pub fn restart_executors(&mut self) {
        assert_eq!(mesa_ledger::compute_state_hash(&self.chain.tables), self.chain.result.state_hash);
        *self = Self::new(self.chain.clone(), self.signing);
    }
}

fn describe_receipt(receipt: ReceiptView<'_>) -> String {
    let events: Vec<_> = receipt.iter_events().take(20).collect();
    format!("{:?} index {} {events:?}", receipt.get_code(), receipt.get_index())
}
