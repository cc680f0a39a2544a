//! Writes the genesis of a successor chain, which starts with the state after an archive's last block.
//!
//! Every signature covers the chain id, and the successor has a new one. So nothing that a validator or a wallet signed
//! before is valid on it, and the validators can start without their signer state (`journal/archive.md`).

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use mesa_storage::{DataDirectory, HistoryReader, LogRecord, Snapshot, SnapshotHeader};
use mesa_types::predecessor::InheritedWallets;
use mesa_types::state::StateTables;
use mesa_types::{ChainId, Genesis, Hash, Slot, ValidatorSet};
use mesa_validator::node_parts::{NodeSettings, build_store_config, read_genesis};
use serde::Serialize;

use crate::ArchiveConfig;
use crate::block_log::{inspect_log, read_blocks};
use crate::conflict::Conflict;
use crate::execution::Execution;

/// A successor chain and the block that it continues.
#[derive(Clone, Debug, Serialize)]
pub struct Successor {
    /// The new chain.
    pub chain_id: ChainId,
    /// The archive's chain.
    pub previous_chain_id: ChainId,
    /// The height of the archive's last block.
    pub height: u64,
    /// Its slot.
    pub slot: Slot,
    /// Its result, which the old chain's validators confirmed.
    pub result_hash: Hash,
    /// For each validator of the new genesis, the peer address that a change gave it, or an empty string.
    pub peer_addresses: Vec<String>,
    /// For each validator of the new genesis, its id on the archive's chain.
    pub previous_validator_ids: Vec<u16>,
    /// Whether a change has made the old genesis's `peers.json` wrong for the new one.
    pub has_changed_peers: bool,
}

/// Writes `genesis.json` and `genesis.snapshot` to the new `output_directory`. The archive must be stopped. Archives
/// with the same last block write the same files for the same `name`. A damaged log, or a chain in conflict with another, is refused
/// unless `accepted_height` is that of its last consecutive block.
pub fn write_successor_genesis(
    config: &ArchiveConfig,
    name: &str,
    accepted_height: Option<u64>,
    output_directory: &Path,
) -> anyhow::Result<Successor> {
    ensure!(
        !output_directory.exists(),
        "{} already exists and is never overwritten",
        output_directory.display()
    );
    let previous = read_genesis(&config.genesis_file)?;
    let (Snapshot { header, mut tables }, rules_version) =
        replay_archive(&config.get_settings(&previous), accepted_height)?;
    let SnapshotHeader { chain_id: previous_chain_id, height, slot, .. } = header;
    let result_hash = header.get_result().compute_hash();
    rebase_slots(&mut tables, slot);
    // The latest scheduled set, without its removed members, becomes set 0.
    let set = tables
        .governance
        .take()
        .map_or_else(|| ValidatorSet::from_genesis(&previous), |record| record.set.clone());
    if set.number > 0 {
        tables.global.min_fee = set.min_fee;
    }
    let (previous_validator_ids, members): (Vec<u16>, Vec<_>) =
        (0..).zip(set.members).filter(|(_, member)| member.info.stake > 0).unzip();
    let has_changed_peers = !previous_validator_ids.iter().copied().eq(0..previous.validators.len() as u16)
        || members.iter().any(|member| !member.address.is_empty());
    let mut chains = previous.list_inherited_wallets();
    chains.push(InheritedWallets {
        chain_prefix: previous_chain_id.into(),
        wallet_count: tables.wallets.len() as u32,
    });
    let addresses =
        Vec::from_iter(chains.iter().map(|chain| format!("{}:{}", chain.chain_prefix, chain.wallet_count)))
            .join(" ");
    let genesis = Genesis {
        name: format!(
            "{name}, with the addresses of {addresses}, after height {height} of chain {previous_chain_id} with result {result_hash} \
             under rules version {rules_version}"
        ),
        validators: members.iter().map(|member| member.info.clone()).collect(),
        state_hash: mesa_ledger::compute_state_hash(&tables),
        ..previous
    };
    let write_files = || {
        std::fs::create_dir_all(output_directory)?;
        Snapshot { header: SnapshotHeader::from_genesis(&genesis), tables }
            .write(&output_directory.join("genesis.snapshot"))?;
        let mut file = File::create_new(output_directory.join("genesis.json"))?;
        writeln!(file, "{}", serde_json::to_string_pretty(&genesis)?)?;
        file.sync_all()?;
        anyhow::Ok(File::open(output_directory)?.sync_all()?)
    };
    write_files().with_context(|| format!("cannot write to {}", output_directory.display()))?;
    let peer_addresses =
        members.iter().map(|member| String::from_utf8_lossy(&member.address).into()).collect();
    Ok(Successor {
        chain_id: genesis.compute_chain_id(),
        previous_chain_id,
        height,
        slot,
        result_hash,
        peer_addresses,
        previous_validator_ids,
        has_changed_peers,
    })
}

/// Returns the state after the last block in the log, on which both executors and a quorum agree, and that block's rules version.
fn replay_archive(
    settings: &NodeSettings<'_>,
    accepted_height: Option<u64>,
) -> anyhow::Result<(Snapshot, u8)> {
    let chain_id = settings.genesis.compute_chain_id();
    let directory =
        DataDirectory::open(settings.data_directory, chain_id).context("stop the archive first")?;
    let (execution, mut snapshot, stored) = Execution::start(settings, &directory)?;
    let mut rules_version = (stored.as_ref().and_then(|stored| stored.sidecar.ancestors.last()))
        .map_or(settings.genesis.get_initial_rules_version(), |last| last.header.rules_version);
    let (records, log, damage) = inspect_log(&directory, snapshot.header.height)?;
    let history = HistoryReader::open(&directory, log, &build_store_config(settings))?;
    for confirmed in read_blocks(chain_id, records, history, snapshot.header.height + 1) {
        let confirmed = confirmed?;
        let header = confirmed.block.get_header();
        execution.start_block(&confirmed)?;
        let executed =
            execution.finish_block(&confirmed).with_context(|| format!("at height {}", header.height))?;
        rules_version = header.rules_version;
        snapshot.tables.apply_delta(&executed.delta);
        snapshot.header = SnapshotHeader::new(chain_id, header.slot, header.height, &executed.result);
    }
    let (height, expected) = (snapshot.header.height, snapshot.header.get_result().state_hash);
    let has_later_blocks =
        inspect_log(&directory, height)?.0.any(|record| matches!(record, Ok(LogRecord::Proposal { .. })));
    let damage =
        damage.map(|reason| format!("the archive has not caught up since a start found this: {reason}"));
    let damage = damage.or(has_later_blocks.then(|| format!("block {} is missing", height + 1)));
    if accepted_height.is_none() {
        for (conflict, description) in [
            (Conflict::Abandoned, "a restart has abandoned the archive's last blocks"),
            (Conflict::Disputed, "a restart may have abandoned the archive's last blocks"),
        ] {
            if let Some(reason) = conflict.read_reason(settings.data_directory)? {
                bail!(
                    "{description} ({reason}); use an archive of the other chain, or give up that chain's blocks, \
                     also at lower heights, with --accept-height {height}"
                );
            }
        }
    }
    match (accepted_height, damage) {
        (Some(accepted), _) => {
            ensure!(accepted == height, "--accept-height is {accepted}, expected {height}")
        }
        (None, Some(reason)) => bail!(
            "the block log is incomplete ({reason}); use another archive, or give up every later block with --accept-height {height}"
        ),
        (None, None) => {}
    }
    let actual = mesa_ledger::compute_state_hash(&snapshot.tables);
    ensure!(actual == expected, "the state at height {height} has hash {actual}, expected {expected}");
    Ok((snapshot, rules_version))
}

/// Moves the deadlines from a chain that ended at `last_slot` to a new chain, with the same number of slots remaining.
/// A deadline that has passed stays in the past. Slot 0 means that there is none.
fn rebase_slots(tables: &mut StateTables, last_slot: Slot) {
    let holds = tables.holds.iter_mut().filter(|hold| hold.amount > 0).map(|hold| &mut hold.expiry_slot);
    let seats =
        tables.markets.iter_mut().flat_map(|market| &mut market.seats).map(|seat| &mut seat.cancel_at_slot);
    let rebase_slot = |slot: Slot| Slot(slot.0.saturating_sub(last_slot.0 - Slot::GENESIS.0).max(1));
    for slot in holds.chain(seats).filter(|slot| slot.0 > 0) {
        *slot = rebase_slot(*slot);
    }
    for order in tables.markets.iter_mut().flat_map(|market| &mut market.orders) {
        order.set_expiry_slot(order.get_expiry_slot().map(rebase_slot));
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::state::{Hold, MarketTables, Seat};

    use super::*;

    #[test]
    fn deadlines_keep_their_remaining_slots() {
        let build_tables = |slots: [u64; 4]| {
            let build_hold =
                |slot: u64| Hold { amount: slot.min(1), expiry_slot: Slot(slot), ..Hold::default() };
            let seats = slots.map(|slot| Seat { cancel_at_slot: Slot(slot), ..Seat::default() }).to_vec();
            let markets = vec![MarketTables { seats, ..MarketTables::default() }];
            StateTables { holds: slots.map(build_hold).to_vec(), markets, ..StateTables::default() }
        };
        let mut tables = build_tables([0, 500, 1000, 1040]);
        rebase_slots(&mut tables, Slot(1000));
        assert_eq!(tables, build_tables([0, 1, Slot::GENESIS.0, Slot::GENESIS.0 + 40]));
    }
}
