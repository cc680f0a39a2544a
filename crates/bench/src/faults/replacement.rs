//! Replaces a local cluster's validators as operators would, in changes of under a third of the stake.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mesa_client::api::methods::GetSlot;
use mesa_client::api::{Commitment, ReadOptions, Readiness};
use mesa_client::{Client, ClientOptions, Wallet, build_approval};
use mesa_crypto::{KeyFile, SigningKey, ValidatorKeys};
use mesa_testnet::{LocalCluster, StateLayout, derive_wallet_key};
use mesa_types::validator_set::{MIN_DELAY_WINDOWS, Member};
use mesa_types::{Genesis, Instruction, ShortList, Slot, ValidatorChange, WalletId};
use tokio::runtime::Handle;

/// The most members that one change holds.
const MAX_JOINING_COUNT: usize = 16;
/// The delay of a change gives a joining validator this long per million accounts to load and to sync the state.
const SYNC_MS_PER_MILLION_ACCOUNTS: u64 = 4_000;
/// It adds a quarter of the chain's age up to this many slots, for the replay of the blocks above a snapshot.
const MAX_REPLAYED_SLOTS: u64 = 4_096;
/// A change fails if it has not completed this long after its set was due.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(120);

/// One change, from its approval until the new validators are ready and the old ones have exited.
struct Change {
    /// The cluster indexes of the validators that leave.
    indexes: Range<usize>,
    start_slot: Slot,
    deadline: Instant,
}

/// The validator with cluster index `i` is replaced by the one with index `i + indexes.len()`.
pub(super) struct Replacement {
    runtime: Handle,
    genesis: Genesis,
    layout: StateLayout,
    indexes: Range<usize>,
    /// The validators below this index are replaced.
    next_index: usize,
    change: Option<Change>,
}

fn read_key(cluster: &LocalCluster, index: usize) -> anyhow::Result<SigningKey> {
    Ok(KeyFile::read(&cluster.get_config(index).key_file)?.key)
}

impl Replacement {
    pub fn new(runtime: Handle, genesis: Genesis, layout: StateLayout, indexes: Range<usize>) -> Self {
        Self { runtime, genesis, layout, next_index: indexes.start, indexes, change: None }
    }

    pub fn count_replaced(&self) -> usize {
        self.next_index - self.indexes.start
    }

    /// Returns the cluster index of the successor of a replaced validator, and otherwise `index`.
    pub fn get_current_index(&self, index: usize) -> usize {
        if (self.indexes.start..self.next_index).contains(&index) {
            index + self.indexes.len()
        } else {
            index
        }
    }

    pub fn is_complete(&self) -> bool {
        self.next_index == self.indexes.end
    }

    /// Starts the next change, or checks the progress of the current one.
    pub fn run_step(&mut self, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        cluster.check_processes()?;
        let Some(Change { indexes, start_slot, deadline }) = &self.change else {
            self.change = (!self.is_complete()).then(|| self.start_change(cluster)).transpose()?;
            return Ok(());
        };
        let is_replaced = |index: &usize| {
            cluster.get_process_id(*index).is_none()
                && cluster.fetch_status(index + self.indexes.len()).is_ok_and(|status| {
                    status.node.readiness == Readiness::Ready
                        && !status.is_repairing
                        && status.finalized_slot >= *start_slot
                })
        };
        match indexes.clone().find(|index| !is_replaced(index)) {
            Some(index) => ensure!(
                Instant::now() < *deadline,
                "validator {index} was not replaced within {CHANGE_TIMEOUT:?} of slot {start_slot}; its successor's log ends with:\n{}",
                cluster.read_log_tail(index + self.indexes.len())
            ),
            None => (self.next_index, self.change) = (indexes.end, None),
        }
        Ok(())
    }

    fn start_change(&self, cluster: &mut LocalCluster) -> anyhow::Result<Change> {
        let joining_count = ((self.genesis.validators.len() - 1) / 3).min(MAX_JOINING_COUNT);
        let indexes = self.next_index..self.indexes.end.min(self.next_index + joining_count);
        let mut members = Vec::new();
        for index in indexes.clone() {
            let (successor, stake) = (index + self.indexes.len(), self.genesis.validators[index].stake);
            cluster.restart_validator(successor)?;
            members.push(Member {
                info: ValidatorKeys::new(read_key(cluster, successor)?)
                    .to_validator_info(stake, self.genesis.scheme),
                address: ShortList::try_from_iter(
                    cluster.get_config(successor).peer_listen.to_string().bytes(),
                )?,
            });
        }
        let window_ms = self.genesis.slot_duration_ms * Slot::PER_WINDOW;
        let sync_ms = self.layout.account_count * SYNC_MS_PER_MILLION_ACCOUNTS / 1_000_000;
        let replay_windows =
            super::fetch_current_slot(cluster)?.0.min(MAX_REPLAYED_SLOTS) / Slot::PER_WINDOW / 4;
        let delay_windows = MIN_DELAY_WINDOWS + (sync_ms / window_ms + replay_windows) as u32;
        let start_slot =
            self.runtime.block_on(self.approve_change(cluster, indexes.clone(), members, delay_windows))?;
        eprintln!("validators {indexes:?} are replaced from slot {start_slot}");
        let max_delay_ms = (u64::from(delay_windows) + self.genesis.epoch_length_windows) * window_ms;
        Ok(Change {
            indexes,
            start_slot,
            deadline: Instant::now() + Duration::from_millis(max_delay_ms) + CHANGE_TIMEOUT,
        })
    }

    /// Submits the approvals of a quorum, and returns the new set's first slot.
    async fn approve_change(
        &self,
        cluster: &LocalCluster,
        removed_indexes: Range<usize>,
        members: Vec<Member>,
        delay_windows: u32,
    ) -> anyhow::Result<Slot> {
        let client = self.connect_client(cluster).await?;
        let committee = client.refresh_sets().await?;
        let change = ValidatorChange {
            number: committee.get_set().number + 1,
            proposal_slot: client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.context.slot,
            delay_windows,
            min_fee: client.get_genesis().min_fee,
            removed: ShortList::try_from_iter(
                removed_indexes.map(|index| mesa_types::ValidatorId(index as u16)),
            )?,
            members: ShortList::try_from_iter(members)?,
        };
        let (mut instructions, mut approved_stake) = (Vec::new(), 0);
        for index in 0..cluster.get_validator_count() {
            let key = read_key(cluster, index)?;
            let stake =
                committee.find_validator(&key.get_public_key()).map_or(0, |id| committee.get_stake(id));
            if stake > 0 && approved_stake < committee.get_quorum_stake() {
                let approval = build_approval(&self.genesis, &committee, &change, &key)?;
                instructions.push(Instruction::ApproveChange(approval.into()));
                approved_stake += stake;
            }
        }
        let wallet_id = self.get_spare_wallet();
        let wallet = Wallet::open(client.clone(), wallet_id, derive_wallet_key(wallet_id)).await?;
        let transactions = wallet.sign_instructions(instructions).await?;
        for outcome in wallet.submit_transactions(&transactions, Commitment::Finalized).await? {
            ensure!(outcome.get_applied().is_some(), "an approval did not apply: {outcome}");
        }
        let next = client.refresh_sets().await?;
        let (actual, expected) = (next.get_set().number, change.number);
        ensure!(actual == expected, "the latest validator set is {actual}, expected {expected}");
        Ok(next.get_set().start_slot)
    }

    /// Verifies a balance with a new client that knows only the genesis, and returns the number of the set that signed it.
    pub fn verify_balance(&self, cluster: &LocalCluster) -> anyhow::Result<u32> {
        let verify = async {
            let client = self.connect_client(cluster).await?;
            let account = self.layout.get_fee_account(self.get_spare_wallet());
            let slot = client.get_verified_balance(account, ReadOptions::FINALIZED).await?.context.slot;
            anyhow::Ok(client.get_set_history().get_committee(slot).get_set().number)
        };
        self.runtime.block_on(verify).context("a client that knows only the genesis cannot verify a balance")
    }

    /// Returns the wallet that no workload uses.
    fn get_spare_wallet(&self) -> WalletId {
        WalletId(self.layout.wallet_count - 1)
    }

    async fn connect_client(&self, cluster: &LocalCluster) -> anyhow::Result<Client> {
        let options =
            ClientOptions { chain_id: Some(self.genesis.compute_chain_id()), ..ClientOptions::default() };
        Ok(Client::connect(&cluster.list_rpc_addresses(), options).await?)
    }
}
