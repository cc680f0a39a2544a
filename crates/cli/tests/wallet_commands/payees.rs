//! Neither a typing error nor one validator's answer selects the payee.

use mesa_api::encoding::Base64;
use mesa_crypto::KeyFile;
use mesa_types::WalletId;
use serde_json::json;

use crate::proxy::Proxy;
use crate::shell::Shell;

#[test]
fn id_of_a_foreign_wallet_is_paid_only_on_request() {
    let shell = Shell::start(1);
    let key = shell.run_json("keygen dave.json")["key"].take();
    let report = shell.run_json(&format!("wallet open --key carol --public-key {}", key.as_str().unwrap()));
    let address = report["address"].as_str().unwrap();
    shell.write_file("pay.csv", "wallet,amount,asset\n4,7,USD\n");
    for command in [
        "wallet link dave.json 4",
        "wallet set-guardians carol --key dave.json --sponsor carol",
        "asset create CHF --decimals 2 --freezable --key operator",
        "wallet open-account CHF --owner 4 --key operator",
    ] {
        shell.run_text(command);
    }
    for command in [
        "transfer --key alice --to 4 --amount 1",
        "hold place --key alice --to 4 --amount 2 --expires-in 1h",
        "asset mint --key operator --to 4 --amount 3",
        "asset create GOLD --decimals 0 --issuer 4 --key operator",
        "settle create deal.json --leg alice,4,1,USD",
        "payout pay.csv --key alice",
        "wallet set-guardians 4 --key bob",
        "asset freeze 4 --asset CHF --key operator",
        "asset unfreeze 4 --asset CHF --key operator",
        &format!("wallet recover 4 --public-key {} --key carol", key.as_str().unwrap()),
    ] {
        shell.assert_failure(command, "wallet id 4 has no checksum");
        shell.run_text(&format!("{command} --allow-wallet-ids"));
    }
    shell.write_file(
        "addresses.csv",
        format!("wallet,address,amount,asset,payment_id\n4,{address},20,USD,A\n{address},,30,USD,B\n"),
    );
    shell.run_text("payout addresses.csv --key alice");
    let mut command = shell.build_command("transfer --key alice --to 4 --amount 100");
    assert!(command.env("MESA_ALLOW_WALLET_IDS", "1").output().unwrap().status.success());
    assert_eq!(shell.read_balance("4", "USD"), "161.00");
}

#[test]
fn forged_account_redirects_no_payment() {
    const CAROL_USD: u32 = 9;
    let shell = Shell::start(1);
    shell.write_file("pay.csv", "wallet,amount,asset\n2,7,USD\n");
    shell.run_text("settle create carol.json --leg alice,carol,1,USD");
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let assert_refused = |command: &str| {
        shell.assert_failure(&format!("{command} --rpc {}", proxy.address), "account 9 belongs to wallet 3")
    };
    proxy.alter_values("getWallet", |wallet| {
        if wallet["id"] == 2 {
            wallet["accounts"][0]["id"] = json!(CAROL_USD);
        }
    });
    for command in [
        "transfer --key alice --to 2 --amount 1",
        "hold place --key alice --to 2 --amount 1 --expires-in 1h",
        "asset mint --key operator --to 2 --amount 1",
        "settle create deal.json --leg alice,2,1,USD",
        "payout pay.csv --key alice",
    ] {
        assert_refused(command);
    }
    let command = format!("transfer --key alice --to bob --amount 1 --rpc {}", proxy.address);
    shell.assert_failure(&command, "the proof of account 9 does not show the record of wallet 2");
    proxy.alter_values("getBalances", |accounts| {
        let accounts = accounts.as_array_mut().unwrap().iter_mut();
        accounts.filter(|account| account["id"] == CAROL_USD).for_each(|account| account["wallet"] = json!(2))
    });
    assert_refused("settle sign carol.json --key alice --yes");
    assert_eq!(shell.read_balance("carol", "USD"), "1000000.00");
}

/// Opens wallet 4 for `dave.json`, with a guardian, and returns its key.
fn open_guarded_wallet(shell: &Shell) -> serde_json::Value {
    let mut report = shell.run_json("keygen dave.json");
    shell.run_text("wallet open --key carol --new-key dave.json");
    shell.run_text("wallet set-guardians bob --key dave.json --sponsor carol");
    report["key"].take()
}

fn remove_policy(wallet: &mut serde_json::Value) {
    wallet.as_object_mut().unwrap().remove("policy");
}

#[test]
fn the_only_listed_validator_cannot_hide_a_guardian() {
    let shell = Shell::start(1);
    open_guarded_wallet(&shell);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getWallet", remove_policy);
    let command = format!("wallet link dave.json 4 --rpc {}", proxy.address);
    shell.assert_failure(&command, "differ from the proven");
    proxy.alter_values("getAccountProof", |proof| {
        proof["policy"]["record"] = json!(Base64(vec![0; 32].into()))
    });
    shell.assert_failure(&command, "does not show the policy of wallet 4");
}

/// A validator of the previous release omits that proof.
#[test]
fn guardians_without_a_proof_need_a_third_of_the_stake_or_a_trusted_node() {
    let shell = Shell::start(4);
    open_guarded_wallet(&shell);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let command = format!("wallet link dave.json 4 --guardian 2 --rpc {}", proxy.address);
    shell.run_text(&command);
    proxy.alter_values("getAccountProof", remove_policy);
    shell.assert_failure(&command, "no proof shows the guardians of wallet 4");
    shell.run_text(&format!("{command} --trust-node"));
    shell.run_text(&format!("{command},{}", shell.cluster.get_rpc_address(1)));
    // The wallet record proves that Carol never had guardians.
    shell.run_text(&format!("wallet link mesa-data/wallets/carol.json 3 --rpc {}", proxy.address));
}

#[test]
fn forged_keys_and_guardians_link_no_wallet() {
    static ERIN_KEY: std::sync::OnceLock<serde_json::Value> = std::sync::OnceLock::new();
    let shell = Shell::start(1);
    ERIN_KEY.get_or_init(|| shell.run_json("keygen erin.json")["key"].take());
    open_guarded_wallet(&shell);
    let address = shell.cluster.get_rpc_address(0);
    let proxy = Proxy::start(&address, None);
    let assert_refused = |command: &str, expected| {
        shell.assert_failure(&format!("{command} --rpc {},{address}", proxy.address), expected)
    };

    proxy.alter_values("getWallet", remove_policy);
    assert_refused("wallet link dave.json 4", "different guardians");
    proxy.alter_values("getWallet", |wallet| wallet["policy"]["guardians"] = json!([3]));
    assert_refused("wallet link dave.json 4 --guardian 3", "different guardians");

    proxy.alter_values("getWallet", |wallet| {
        if wallet["id"] == 3 {
            wallet["key"] = ERIN_KEY.get().unwrap().clone();
        }
    });
    shell.assert_failure(
        &format!("wallet link erin.json 3 --rpc {}", proxy.address),
        "differ from the proven",
    );
    // As on another chain, where Erin has wallet 3.
    KeyFile::record_wallet(&shell.directory.path().join("erin.json"), WalletId(3)).unwrap();
    let command = format!("transfer --key alice --to erin.json --amount 1 --rpc {}", proxy.address);
    shell.assert_failure(&command, "differ from the proven");

    shell.run_text("wallet remove-guardians --key dave.json --sponsor carol");
    shell.run_text(&format!("wallet link dave.json 4 --rpc {},{address}", proxy.address));
}

#[test]
fn wallet_is_neither_linked_nor_found_from_two_states() {
    let shell = Shell::start(1);
    let key = open_guarded_wallet(&shell);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    // The state before its previous owner named a guardian and gave the wallet that key.
    proxy.alter_values("getWallet", |wallet| {
        remove_policy(wallet);
        wallet["key"] = json!("11".repeat(32));
    });
    shell.assert_failure(
        &format!("wallet link dave.json 4 --rpc {}", proxy.address),
        "differ from the proven",
    );
    proxy.alter_values("getWallet", |wallet| wallet["id"] = json!(3));
    let command = format!("wallet find {} --rpc {}", key.as_str().unwrap(), proxy.address);
    shell.assert_failure(&command, "response is invalid");
}

#[test]
fn replayed_state_of_a_wallet_is_compared_with_a_second_validator() {
    let shell = Shell::start(1);
    shell.run_text("keygen dave.json");
    shell.run_text("wallet open --key carol --new-key dave.json");
    // Both answers have a valid proof after a replay, so it suffices that the second one differs.
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getWallet", |wallet| wallet["key"] = json!("11".repeat(32)));
    let command =
        format!("wallet link dave.json 4 --rpc {},{}", shell.cluster.get_rpc_address(0), proxy.address);
    shell.assert_failure(&command, "different guardians or keys");
}
