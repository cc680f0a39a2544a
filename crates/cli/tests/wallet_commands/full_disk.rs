//! A cancellation works on a full disk, whereas a payment needs its journal.

use std::process::{Command, Output};

use serde_json::{Value, json};

use crate::interruptions::interrupt_command;
use crate::shell::Shell;

/// Runs a command whose writes to files fail. `redirection` applies to it.
fn run_without_space(shell: &Shell, arguments: &str, redirection: &str) -> Output {
    let (inner, mut command) = (shell.build_command(arguments), Command::new("/bin/sh"));
    command.args(["-c", &format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" \"$@\" {redirection}")]);
    command.arg(inner.get_program()).args(inner.get_args()).current_dir(&shell.directory);
    command.env_clear().envs(inner.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.output().unwrap()
}

#[test]
fn cancellation_and_revocation_need_no_disk_space() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    for (id, redirection) in [(1, ""), (2, "2>errors.log")] {
        shell.run_text(&format!("order place --key alice --side buy --quantity 1 --price 10 --id {id}"));
        shell.run_text(&format!("keygen trade-{id}.json"));
        shell.run_text(&format!("wallet set-trade-key --key alice --new-key trade-{id}.json"));
        for arguments in [&format!("order cancel --id {id}"), "wallet revoke-trade-key"] {
            let output = run_without_space(&shell, &format!("{arguments} --key alice"), redirection);
            assert!(output.status.success(), "{arguments}: {output:?}");
            assert!(String::from_utf8_lossy(&output.stdout).contains(" applied "), "{arguments}: {output:?}");
        }
        let output =
            run_without_space(&shell, "transfer --key alice --to bob --amount 1 --asset EUR", redirection);
        assert_eq!(output.status.code(), Some(1), "{output:?}");
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000000.00");
    assert!(shell.run_text("resolve --key alice").contains("no interrupted transaction"));
}

#[test]
fn cancellation_needs_no_disk_space_to_migrate_a_version_1_record() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    shell.run_text("order place --key alice --side buy --quantity 1 --price 10 --id 1");
    let transfer = "transfer --key bob --to carol --amount 1";
    let id = interrupt_command(&shell, &format!("{transfer} --state-dir other"));
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let journal = shell.read_file(&format!("other/{chain_id}/2.{id}.pending"));
    let signed: Value = serde_json::from_str(journal.lines().nth(1).unwrap()).unwrap();
    let record = json!({ "version": 1, "transaction": signed["signed"][0]["transaction"] });
    shell.write_file(&format!("state/{chain_id}/{id}.json"), record.to_string());
    let output = run_without_space(&shell, "order cancel --id 1 --key alice", "");
    assert!(output.status.success(), "{output:?}");
    shell.assert_failure(transfer, &format!("`mesa resolve {id}`"));
    assert_eq!(shell.run_json("resolve --key bob")[0]["status"], "applied");
}
