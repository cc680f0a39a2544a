//! Sponsors, guardians and freezing.

mod approvals;
mod capacity;

use crate::list_code_blocks;
use crate::shell::Shell;

const UUID: &str = "0b5c8f0e-6a4e-4f0c-9a52-3f1d2c7e8b90";

#[test]
fn manual_runs_from_top_to_bottom() {
    let shell = Shell::start(1);
    for line in list_code_blocks(include_str!("../../../../docs/banks.md"), "sh").flat_map(str::lines) {
        shell.run_text(line.strip_prefix("mesa ").unwrap());
    }
    assert_eq!(shell.read_balance("dave-2.json", "EUR"), "85.00");
}

#[test]
fn sponsor_pays_only_the_fees_of_a_customer_without_funds() {
    let shell = Shell::start(1);
    shell.write_file("rows.csv", "wallet,amount,asset\n2,3,EUR\n");
    for command in [
        "keygen dave.json",
        "wallet open --key alice --new-key dave.json",
        "wallet open-account EUR --key dave.json --sponsor carol",
        "transfer --key alice --to dave.json --amount 50 --asset EUR",
        "payout rows.csv --key dave.json --sponsor carol",
        &format!(
            "hold place --key dave.json --sponsor 3 --draft hold.json --to bob --amount 7 --asset EUR --expires-in 1h --reference {UUID}"
        ),
        "settle create theft.json --leg carol,dave.json,5,EUR --sender 4 --sponsor carol",
        "hold place --key dave.json --sponsor 3 --draft costly.json --to bob --amount 1 --asset EUR --expires-in 1h --fee 9",
    ] {
        shell.run_text(command);
    }
    for (command, expected) in [
        ("transfer --key dave.json --to bob --amount 1 --asset EUR", "fee_unaffordable"),
        ("transfer --key alice --to bob --amount 1 --sponsor dave.json", "fee_unaffordable"),
        ("transfer --key alice --to bob --amount 1 --sponsor 3", "wallet 3 must sign too"),
        ("draft submit hold.json", "missing signatures: wallet 3"),
        ("settle sign hold.json --key carol --yes", "expected a settlement"),
        ("draft sponsor theft.json --key carol", "would authorize the instruction"),
        ("draft sponsor costly.json --key carol", "fee is 900 minor units, expected at most 1"),
    ] {
        shell.assert_failure(command, expected);
    }
    shell.run_text("draft sponsor hold.json --key carol");
    assert_eq!(shell.run_json("draft submit hold.json")["record"]["sponsor"], 3);
    shell.run_text("hold capture --key bob --from 4 --id 1");

    assert_eq!(
        shell.run_json(&format!("transaction --reference {UUID}"))["items"].as_array().unwrap().len(),
        2
    );
    assert!(
        shell.run_text("statement 4 --asset EUR").contains(&format!(",capture_hold,2,{UUID},-7.00,40.00,"))
    );
    assert_eq!(shell.run_json("statement 4")["row_count"], 0);
    // The account, the hold, the payout's row and its two records, and the log, which opens without pages.
    assert_eq!(shell.run_text("statement carol").matches(",fee,4,").count(), 7);
    assert_eq!(shell.run_json("wallet show carol")["nonce"], 0);
}

#[test]
fn guardians_approve_freezes_and_replace_a_key() {
    let shell = Shell::start(1);
    let operator = "--key operator --cosigner alice --cosigner carol";
    for command in [
        "wallet set-guardians alice bob carol --threshold 2 --require-approval",
        "asset create CHF --decimals 2 --freezable",
        "market create CHF/USD --lot-size 1 --tick-size 0.01",
        "wallet open-account CHF --owner bob",
        "asset mint --asset CHF --amount 10 --to bob",
    ] {
        shell.run_text(&format!("{command} {operator}"));
    }
    shell.assert_failure(
        "asset mint --amount 1 --key operator --cosigner alice --sponsor bob",
        "had no effect: refused: wallet 0 requires",
    );
    let [deposit, withdraw] = ["deposit", "withdraw"]
        .map(|verb| format!("order {verb} --key bob --amount 4 --asset CHF --market CHF/USD"));
    shell.run_text(&deposit);
    shell.run_text(&format!("asset freeze bob --asset CHF {operator}"));
    assert!(shell.run_text("order list bob --market CHF/USD").contains("has frozen this deposit"));
    assert_eq!(shell.run_json("balance bob --asset CHF --verify")["accounts"][0]["frozen"], true);
    shell.assert_failure(&deposit, "failed with frozen");
    shell.run_text(&format!("asset unfreeze bob --asset CHF {operator}"));
    shell.run_text(&deposit);
    shell.run_text(&format!("asset freeze bob --asset CHF --market CHF/USD {operator}"));
    shell.assert_failure(&withdraw, "failed with frozen");
    assert!(shell.run_text("order list bob --market CHF/USD").contains("has frozen this deposit"));
    shell.run_text(&format!("asset unfreeze bob --asset CHF --market CHF/USD {operator}"));
    shell.run_text(&withdraw);

    let key = shell.run_json("keygen new.json")["key"].take();
    shell.assert_failure("wallet recover 0 --new-key new.json --key alice", "not_authorized");
    shell.run_text("wallet recover 0 --new-key new.json --key alice --cosigner bob");
    let found = shell.run_json(&format!("wallet find {}", key.as_str().unwrap()));
    assert_eq!([&found[0]["id"], &found[0]["policy"]["threshold"]], [0, 2]);
    shell.assert_failure(&format!("wallet skip-nonce {operator}"), "unauthorized_key");
    shell.run_text("wallet remove-guardians --key new.json --cosigner bob --cosigner carol");
    shell.run_text("asset mint --amount 1 --key new.json");
}

#[test]
fn draft_pays_a_fee_increase_that_is_scheduled_before_its_expiry() {
    let shell = Shell::start(1);
    shell.run_text("admin propose-change change.json --delay 30m --min-fee 5");
    shell.run_text(
        "admin approve-change change.json approval.json --validator-key mesa-data/validator-0/key.json",
    );
    shell.run_text("admin submit-approvals approval.json --key carol");
    for command in [
        "settle create deal.json --leg alice,bob,1,USD",
        "transfer --key alice --to bob --amount 1 --sponsor 3 --draft payment.json",
    ] {
        assert_eq!(shell.run_json(command)["fee"], "0.05 USD");
    }
    shell.run_text("draft sponsor payment.json --key carol");
}

#[test]
fn signature_that_is_added_during_another_signing_stays() {
    static DIRECTORY: std::sync::OnceLock<std::path::PathBuf> = std::sync::OnceLock::new();
    let shell = Shell::start(1);
    DIRECTORY.set(shell.directory.path().to_owned()).unwrap();
    shell.run_text("settle create deal.json --leg alice,bob,11,USD --leg bob,alice,10,EUR");
    shell.write_file("copy.json", shell.read_file("deal.json"));
    shell.run_text("settle sign copy.json --key bob --yes");
    let proxy = crate::proxy::Proxy::start(&shell.cluster.get_rpc_address(0), None);
    // The command has read the file by then. The copy replaces it once.
    proxy.alter_values("getBalances", |_| {
        let directory = DIRECTORY.get().unwrap();
        std::fs::rename(directory.join("copy.json"), directory.join("deal.json")).ok();
    });
    shell.run_text(&format!("settle sign deal.json --key alice --yes --rpc {}", proxy.address));
    shell.run_text("settle submit deal.json");
}
