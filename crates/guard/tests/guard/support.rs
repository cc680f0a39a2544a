//! A running guard, and blocks whose results a separate pair of executors has computed.

use std::time::Duration;

use crossbeam_channel::Receiver;
use mesa_differential::{CHAIN_ID, Chain, ExecutorPair, Generator, Profile, Signing};
use mesa_guard::{BaseState, Guard, GuardConfig, GuardEvent, StartError, Strategy};
use mesa_types::state::AccountProof;
use mesa_types::{AccountId, Block, ExecutedBlock};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const PROFILE: Profile = Profile {
    wallet_count: 12,
    max_entry_count: 0,
    error_rate: 0,
    block_cost_limit: u64::MAX,
    signing: Signing::Real,
};

pub fn build_genesis() -> Chain {
    Chain::new(PROFILE.wallet_count, |_| {})
}

/// Builds a child of `chain` with `entries`, advances `chain`, and returns the correct result.
pub fn append_block(chain: &mut Chain, entries: &[Vec<u8>]) -> ExecutedBlock {
    let block = chain.build_block(entries);
    execute_child(chain, block)
}

/// Advances `chain` by its child `block`, and returns the correct result.
pub fn execute_child(chain: &mut Chain, block: Block) -> ExecutedBlock {
    let executed = ExecutorPair::new(chain.clone(), Signing::Real).execute_block(block, Strategy::Serial);
    chain.advance_chain(&executed);
    executed
}

/// Appends a block of 100 random transactions.
pub fn append_random_block(chain: &mut Chain, seed: u64) -> ExecutedBlock {
    let entries = Generator::new(&mut StdRng::seed_from_u64(seed), PROFILE, chain).generate_entries(100);
    append_block(chain, &entries)
}

/// Appends a block of 60 random transactions, many of which fail.
pub fn append_failing_block(chain: &mut Chain, seed: u64) -> ExecutedBlock {
    let profile = Profile { error_rate: 10, ..PROFILE };
    let entries = Generator::new(&mut StdRng::seed_from_u64(seed), profile, chain).generate_entries(60);
    append_block(chain, &entries)
}

pub struct TestGuard {
    pub guard: Guard,
    events: Receiver<GuardEvent>,
    pub directory: TempDir,
}

impl TestGuard {
    pub fn start(chain: &Chain) -> Self {
        Self::try_start(chain, &chain.encode_snapshot()).unwrap()
    }

    pub fn try_start(chain: &Chain, snapshot: &[u8]) -> Result<Self, StartError> {
        let directory = TempDir::new().unwrap();
        let snapshot_path = directory.path().join("snapshot");
        std::fs::write(&snapshot_path, snapshot).unwrap();
        let config = GuardConfig {
            uses_library_verifier: false,
            strategy: Strategy::Parallel,
            incident_directory: directory.path().join("incidents"),
        };
        let base = BaseState {
            genesis: &chain.genesis,
            genesis_json: &chain.encode_genesis(),
            tables: &chain.tables,
            result: chain.result,
            open_diff: |_| Ok(None),
            snapshot_path: &snapshot_path,
        };
        let (sender, events) = crossbeam_channel::unbounded();
        let guard = Guard::start(config, CHAIN_ID, base, move |event| sender.send(event).unwrap())?;
        Ok(Self { guard, events, directory })
    }

    pub fn prove_account(&self, id: AccountId) -> Option<AccountProof> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        self.guard.prove_account(id, move |proof| sender.send(proof).unwrap()).unwrap();
        receiver.recv_timeout(TIMEOUT).unwrap()
    }

    /// Waits for all earlier commands and returns their events.
    pub fn take_events(&self) -> Vec<GuardEvent> {
        self.prove_account(AccountId(0));
        self.events.try_iter().collect()
    }

    /// Waits for the next event. Returns `None` if none arrives within `TIMEOUT`.
    #[cfg(feature = "fault-injection")]
    pub fn receive_event(&self) -> Option<GuardEvent> {
        self.events.recv_timeout(TIMEOUT).ok()
    }

    pub fn execute_block(&self, expected: &ExecutedBlock) -> Vec<GuardEvent> {
        self.guard.execute_block(expected.block.clone()).unwrap();
        self.take_events()
    }

    #[track_caller]
    pub fn assert_executes(&self, expected: &ExecutedBlock) {
        match &self.execute_block(expected)[..] {
            [GuardEvent::Executed(actual)] => assert_same_result(actual, expected),
            events => panic!("events are {events:?}, expected one Executed"),
        }
    }

    #[track_caller]
    pub fn assert_tip(&self, expected: &Chain) {
        let proof = self.prove_account(AccountId(4)).unwrap();
        assert!(proof.verify());
        assert_eq!((proof.result, proof.account), (expected.result, expected.tables.accounts[4]));
    }
}

#[track_caller]
pub fn assert_same_result(actual: &ExecutedBlock, expected: &ExecutedBlock) {
    assert_eq!(actual.result, expected.result);
    assert!(actual.receipts == expected.receipts && actual.delta == expected.delta);
}
