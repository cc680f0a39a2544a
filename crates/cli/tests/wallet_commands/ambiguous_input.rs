//! An argument that could pay another wallet or another amount, or destroy a key, is refused.

use crate::shell::Shell;

#[test]
fn leg_whose_amount_may_contain_a_comma_is_refused() {
    let shell = Shell::start(1);
    for leg in ["alice,bob,1,000", "alice,bob,250,1"] {
        shell.assert_failure(&format!("settle create deal.json --leg {leg}"), "may be one amount");
    }
    let terms = shell.run_json("settle create deal.json --leg alice,bob,250,id:1 --leg alice,bob,2.50,1");
    assert_eq!([&terms["legs"][0]["amount"], &terms["legs"][1]["amount"]], ["250.00 EUR", "2.50 EUR"]);
}

#[test]
fn exports_overwrite_neither_a_key_nor_their_input() {
    let shell = Shell::start(1);
    shell.run_text("keygen dave.json");
    shell.write_file("list.csv", "2\n");
    let key_text = shell.read_file("dave.json");
    for command in ["statement bob", "balances list.csv"] {
        shell.assert_failure(&format!("{command} --out dave.json"), "is a key file");
        for _ in 0..2 {
            shell.run_text(&format!("{command} --out export.csv"));
        }
    }
    shell.assert_failure("balances list.csv --out ./list.csv", "--out is the wallet list");
    assert_eq!([shell.read_file("dave.json"), shell.read_file("list.csv")], [key_text, "2\n".into()]);
}

#[test]
fn trade_key_is_linked_only_on_request_and_names_no_payee() {
    let shell = Shell::start(1);
    let key = shell.run_json("keygen dave.json")["key"].take();
    shell.run_text(&format!("wallet set-trade-key --key carol --public-key {}", key.as_str().unwrap()));
    shell.assert_failure("wallet link dave.json 3", "only the trade key of wallet 3");
    shell.assert_failure("wallet link dave.json 2 --trade-key", "does not have the trade key");
    shell.run_text("wallet link dave.json 3 --trade-key");
    for command in [
        "transfer --key alice --to dave.json --amount 1",
        "hold place --key alice --to dave.json --amount 1 --expires-in 1h",
        "asset mint --key operator --to dave.json --amount 1",
        "settle create deal.json --leg alice,dave.json,1,USD",
        "wallet set-guardians dave.json --key alice",
    ] {
        shell.assert_failure(command, "only the trade key of wallet 3");
    }
    shell.run_text("order list --key dave.json");
}

#[test]
fn wallet_with_a_guardian_is_linked_only_if_the_user_names_it() {
    let shell = Shell::start(1);
    let key = shell.run_json("keygen dave.json")["key"].take();
    shell.run_text("wallet set-guardians alice carol --threshold 1 --key bob");
    shell.run_text(&format!("wallet recover 2 --key carol --public-key {}", key.as_str().unwrap()));
    for option in ["", "--guardian 1"] {
        shell.assert_failure(&format!("wallet link dave.json 2 {option}"), "who can take its funds");
    }
    shell.assert_failure("transfer --key alice --to dave.json --amount 1", "has no wallet");
    shell.run_text("wallet link dave.json 2 --guardian 1 --guardian 3");
}

#[test]
fn conflicting_chain_options_are_refused() {
    let options = format!("--genesis mesa-data/genesis.json --chain-id {}", "0".repeat(64));
    Shell::start(1)
        .assert_failure(&format!("transfer --key alice --to bob --amount 1 {options}"), "from --chain-id");
}
