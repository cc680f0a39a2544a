//! A running guard, and blocks whose results a separate pair of executors has computed.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use mesa_auditor::{Auditor, GroupMismatch, GroupSource, HashedTables};
use mesa_differential::{CHAIN_ID, Chain, ExecutorPair, Generator, Profile, Signing};
use mesa_guard::{Guard, GuardConfig, GuardEvent, SharedState, Strategy};
use mesa_ledger::TreeLoader;
use mesa_memory::{BaseTables, PackedTables};
use mesa_storage::BaseGroups;
use mesa_types::state::{AccountProof, Global};
use mesa_types::{AccountId, Block, ExecutedBlock};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const SNAPSHOT_HEADER_BYTES: usize = 188;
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

pub fn build_config(directory: &TempDir) -> GuardConfig {
    GuardConfig {
        uses_library_verifier: false,
        strategy: Strategy::Parallel,
        incident_directory: directory.path().join("incidents"),
    }
}

/// Loads an auditor that reads the wallets and accounts of `chain` from `source`.
fn load_auditor(chain: &Chain, source: Arc<dyn GroupSource>) -> Auditor {
    let (wallets, accounts) = (&chain.tables.wallets, &chain.tables.accounts);
    let bytes: [&[u8]; 2] = [bytemuck::cast_slice(wallets), bytemuck::cast_slice(accounts)];
    let (tables, ()) = HashedTables::load([wallets.len(), accounts.len()], |sinks| {
        sinks.into_iter().zip(bytes).for_each(|(sink, bytes)| sink(0, bytes))
    })
    .unwrap();
    let (mut snapshot, start) = (chain.encode_snapshot(), SNAPSHOT_HEADER_BYTES + size_of::<Global>());
    snapshot.drain(start..start + bytes.iter().map(|bytes| size_of::<u32>() + bytes.len()).sum::<usize>());
    Auditor::load_with_source(snapshot.as_slice(), tables, source).unwrap()
}

pub struct TestGuard {
    pub guard: Guard,
    events: Receiver<GuardEvent>,
    pub directory: TempDir,
    /// Only a test advances it.
    pub base: BaseTables,
    pub mismatches: Receiver<GroupMismatch>,
}

impl TestGuard {
    /// Starts a guard on base tables, as a node does.
    pub fn start(chain: &Chain) -> Self {
        Self::start_with_source(chain, |groups| Arc::new(groups))
    }

    pub fn start_with_source(
        chain: &Chain,
        wrap_source: impl FnOnce(BaseGroups) -> Arc<dyn GroupSource>,
    ) -> Self {
        let (directory, tables) =
            (TempDir::new().unwrap(), PackedTables::new(chain.height, chain.tables.clone()));
        let (mismatch_sender, mismatches) = crossbeam_channel::unbounded();
        let state = SharedState {
            genesis: &chain.genesis,
            genesis_json: &chain.encode_genesis(),
            tables: &tables,
            trees: TreeLoader::from_tables(&chain.tables),
            auditor: load_auditor(chain, wrap_source(BaseGroups(tables.base.clone()))),
            handle_corruption: Box::new(move |mismatch| mismatch_sender.send(mismatch).unwrap()),
            result: chain.result,
        };
        let (sender, events) = crossbeam_channel::unbounded();
        let handle_event = move |event| sender.send(event).unwrap();
        let guard = Guard::start_on_base(build_config(&directory), CHAIN_ID, state, handle_event).unwrap();
        Self { guard, events, directory, base: tables.base, mismatches }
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
