//! The validators set the capacities, and the operator selects who opens wallets.

use crate::shell::Shell;

fn fetch_metric(shell: &Shell, series: &str) -> u64 {
    let address = shell.cluster.get_config(0).monitoring_listen.unwrap();
    let request = ureq::get(format!("http://{address}/metrics")).config().proxy(None).build();
    let text = request.call().unwrap().body_mut().read_to_string().unwrap();
    text.lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).unwrap()
}

fn start_with_keys(validator_count: usize) -> Shell {
    let shell = Shell::start(validator_count);
    ["dave", "erin"].iter().for_each(|name| drop(shell.run_text(&format!("keygen {name}.json"))));
    shell
}

#[test]
fn a_quorum_sets_a_capacity_that_stops_the_growth() {
    let shell = start_with_keys(2);
    let wallet_count = fetch_metric(&shell, "mesa_state_records{table=\"wallets\"}");
    shell.assert_failure("admin capacity propose high.json --max-payment-pages 134217729", "too high");
    shell.run_text(&format!("admin capacity propose capacity.json --max-wallets {}", wallet_count + 1));
    for id in 0..2 {
        let key = format!("mesa-data/validator-{id}/key.json");
        shell.run_text(&format!("admin capacity approve capacity.json {id}.json --validator-key {key}"));
    }
    shell.assert_failure("admin capacity submit capacity.json --key carol", "has no approval");
    shell.write_file("edited.json", shell.read_file("1.json").replace("440000000", "440000001"));
    shell
        .assert_failure("admin capacity submit edited.json --key carol", "no valid signature of validator 1");
    assert_eq!(shell.run_json("admin capacity submit 0.json --key carol")["number"], 0);
    for _ in 0..2 {
        let limits = shell.run_json("admin capacity submit 0.json 1.json --key carol");
        assert_eq!([&limits["maxWallets"], &limits["maxAccounts"]], [wallet_count + 1, 440_000_000]);
    }
    shell.run_text("wallet open --key alice --new-key dave.json");
    shell.assert_failure("wallet open --key alice --new-key erin.json", "capacity_exhausted");
    for name in ["records", "capacity"] {
        assert_eq!(
            fetch_metric(&shell, &format!("mesa_state_{name}{{table=\"wallets\"}}")),
            wallet_count + 1
        );
    }
}

#[test]
fn only_registrars_open_wallets_under_a_restriction() {
    let shell = start_with_keys(1);
    shell.assert_failure("admin capacity set-opening registrars --key alice", "not_authorized");
    shell.run_text("admin capacity set-opening registrars --key operator --commitment finalized");
    assert!(shell.run_text("admin capacity show").contains("Only the operator and the registrars"));
    shell.assert_failure("wallet open --key alice --new-key dave.json", "not_authorized");
    shell.run_text("admin capacity set-registrar alice --key operator");
    shell.run_text("wallet open --key alice --new-key dave.json");
    shell.run_text("admin capacity set-registrar alice --remove --key operator");
    shell.assert_failure("wallet open --key alice --new-key erin.json", "not_authorized");
    shell.run_text("admin capacity set-opening anyone --key operator");
    shell.run_text("wallet open --key alice --new-key erin.json");
}
