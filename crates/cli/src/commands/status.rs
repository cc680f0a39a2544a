//! `mesa status`: shows one validator's slots, readiness, auditor state and disk, and the validators that it finds faulty.

use mesa_api::methods::GetStatus;
use mesa_api::{NodeState, NodeStatus, Status, ValidatorCondition};

use crate::output::OutputFormat;
use crate::wallet::format::{escape_for_terminal, format_name};
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let status = run_future(async {
        Ok(arguments.network.connect_for_status().await?.call(&GetStatus {}).await?.value)
    })?;
    output.print_result(&status, || format_status(&status))?;
    let state = get_state_name(&status.node);
    anyhow::ensure!(state == NodeState::Ready.get_name(), "the state is {state}, expected ready");
    Ok(())
}

/// A node that awaits its upgrade reports only its readiness.
fn get_state_name(node: &NodeStatus) -> String {
    node.condition
        .as_ref()
        .map_or_else(|| format_name(&node.readiness), |condition| condition.state.get_name())
}

fn format_rules(status: &Status) -> String {
    let active = format!("version {} is active", status.rules_version);
    let Some(upgrade) = &status.node.rules_upgrade else { return active };
    let [approvers, outdated] = [&upgrade.approved_by, &upgrade.outdated].map(|validators| {
        let indexes: Vec<_> = validators.iter().map(ToString::to_string).collect();
        if indexes.is_empty() { "none".into() } else { indexes.join(", ") }
    });
    format!(
        "{active}; version {} is approved by {}% of stake (validators: {approvers}; outdated builds: {outdated})",
        status.max_rules_version, upgrade.approved_stake_percent
    )
}

fn format_status(status: &Status) -> String {
    let node = &status.node;
    let mut rows = vec![
        ("Chain", status.chain_id.to_string()),
        ("Validator", format!("{}, version {}, {}", node.validator, node.version, get_state_name(node))),
        ("Current slot", format!("{}, led by validator {}", node.current_slot, node.leader)),
        ("Confirmed", format!("slot {}, height {}", status.confirmed_slot, status.confirmed_height)),
        ("Finalized", format!("slot {}, height {}", status.finalized_slot, status.finalized_height)),
        ("Rules", format_rules(status)),
        ("Tower", format!("{} votes", node.tower.len())),
        ("Auditor", format!("{}, {} vetoes", format_name(&node.auditor), node.vetoes.len())),
        (
            "Transactions",
            format!(
                "{} executed, {} pending",
                node.executed_transaction_count, node.pending_transaction_count
            ),
        ),
        ("Peers", format!("{} connected", node.network.connected_peer_count)),
        (
            "Process",
            format!(
                "{:.1} s of CPU, {} MiB resident",
                node.cpu_time_us as f64 / 1e6,
                node.resident_memory_bytes >> 20
            ),
        ),
    ];
    if node.is_archive || node.is_gateway {
        rows.retain(|(name, _)| !["Validator", "Current slot", "Tower", "Peers"].contains(name));
        rows.insert(
            1,
            (
                if node.is_archive { "Archive" } else { "Gateway" },
                format!("version {}, {}", node.version, get_state_name(node)),
            ),
        );
    }
    rows.extend(
        node.disk.map(|disk| ("Disk", format!("{}{disk}", if disk.is_low() { "LOW: " } else { "" }))),
    );
    for condition in ValidatorCondition::ALL.into_iter().chain([ValidatorCondition::Unknown]) {
        let findings = node.findings.iter().filter(|finding| finding.condition == condition);
        let validators: Vec<_> = findings.map(|finding| format!("validator {}", finding.validator)).collect();
        if !validators.is_empty() {
            rows.push(("Warning", format!("{}: {}", condition.get_name(), validators.join(", "))));
        }
    }
    rows.extend(node.successor_chain_id.map(|id| ("Ended", format!("chain {id} continues it"))));
    if let Some(reason) =
        node.condition.as_ref().map(|condition| &condition.reason).or(node.halt_reason.as_ref())
    {
        rows.insert(2, ("Reason", reason.clone()));
    }
    rows.iter()
        .map(|(name, value)| format!("{name:14}{}", escape_for_terminal(value)))
        .collect::<Vec<_>>()
        .join("\n")
}
