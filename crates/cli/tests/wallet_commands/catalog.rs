//! An unverified response selects neither an amount's scale nor its asset.

use mesa_api::EncodedCatalog;
use mesa_types::catalog::CatalogOpening;
use serde_json::{Value, json};

use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const TRANSFER: &str = "transfer --key alice --to bob --amount 12.50";
const ORDER: &str = "order place --key alice --side sell --quantity 1 --price 10";

fn start_with_proxy() -> (Shell, Proxy) {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100 --asset ACME");
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    (shell, proxy)
}

fn alter_catalog(proof: &mut Value, alter: fn(&mut CatalogOpening)) {
    if let Some(value) = proof.get_mut("catalog") {
        let mut catalog: EncodedCatalog = serde_json::from_value(value.take()).unwrap();
        alter(&mut catalog.0);
        *value = json!(catalog);
    }
}

fn remove_catalog(response: &mut Value) {
    response["result"]["value"].as_object_mut().unwrap().remove("catalog");
}

#[test]
fn only_listed_validator_sets_neither_decimals_nor_sizes() {
    let (shell, proxy) = start_with_proxy();
    let rpc = format!("--rpc {}", proxy.address);
    proxy.alter_values("getAssets", |assets| assets[0]["decimals"] = json!(6));
    shell.run_text(&format!("{TRANSFER} {rpc}"));
    assert_eq!(shell.read_balance("bob", "USD"), "1000012.50");
    proxy.alter_values("getMarkets", |markets| markets[0]["lotSize"] = json!("1000"));
    assert_eq!(shell.run_text(&format!("market list {rpc}")), shell.run_text("market list"));

    let alterations: [fn(&mut Value); 4] = [
        |proof| alter_catalog(proof, |catalog| catalog.assets[0].decimals = 6),
        |proof| alter_catalog(proof, |catalog| catalog.assets.push(Default::default())),
        |proof| alter_catalog(proof, |catalog| catalog.markets[0].market.lot_size *= 10),
        |proof| alter_catalog(proof, |catalog| catalog.markets.clear()),
    ];
    for alteration in alterations {
        proxy.alter_values("getAccountProof", alteration);
        for command in [
            TRANSFER,
            ORDER,
            "settle create deal.json --leg alice,bob,12.50,USD",
            "balance bob --verify",
            "market list",
        ] {
            shell.assert_failure(&format!("{command} {rpc}"), "are not those of the block's state");
        }
    }
    shell.run_text(&format!("{TRANSFER} {rpc},{}", shell.cluster.get_rpc_address(0)));
    assert_eq!(shell.read_balance("bob", "USD"), "1000025.00");
}

#[test]
fn omitted_catalog_permits_no_unproven_amount() {
    let (shell, proxy) = start_with_proxy();
    let rpc = format!("--rpc {}", proxy.address);
    proxy.set_faults(Faults {
        response_alteration: Some(("getAccountProof", remove_catalog)),
        ..Faults::default()
    });
    for command in [TRANSFER, ORDER, "market list", "order cancel --all --key alice"] {
        shell.assert_failure(&format!("{command} {rpc}"), "catalog is missing");
        shell.run_text(&format!("{command} {rpc},{}", shell.cluster.get_rpc_address(0)));
    }
    // A policy and a governance record are part of the two tables' roots.
    for command in [
        "wallet set-guardians bob --key carol",
        "admin propose-change change.json --delay 30m --min-fee 5",
        "admin approve-change change.json approval.json --validator-key mesa-data/validator-0/key.json",
        "admin submit-approvals approval.json --key carol",
        ORDER,
        TRANSFER,
    ] {
        shell.run_text(command);
    }
    assert_eq!(shell.read_balance("bob", "USD"), "1000025.00");
}

#[test]
fn signing_asks_no_second_validator() {
    let (shell, proxy) = start_with_proxy();
    for command in [TRANSFER, ORDER] {
        shell.run_text(&format!("{command} --rpc {},{}", shell.cluster.get_rpc_address(0), proxy.address));
    }
    assert!(proxy.list_parameters("getStatus").is_empty() && proxy.list_parameters("getAssets").is_empty());
}

#[test]
fn forged_account_changes_no_asset() {
    let (shell, proxy) = start_with_proxy();
    shell.run_text("hold place --key alice --to bob --amount 500 --asset ACME --expires-in 1h");
    // Alice's accounts in USD, which has two decimals, and in ACME, which has none, change places.
    proxy.alter_values("getWallet", |wallet| {
        if wallet["id"] == 1 {
            (wallet["accounts"][0]["id"], wallet["accounts"][2]["id"]) = (json!(5), json!(3));
        } else {
            // So do Bob's in EUR and in ACME, which list the hold.
            (wallet["accounts"][1]["id"], wallet["accounts"][2]["id"]) = (json!(8), json!(7));
        }
    });
    for command in [
        "hold capture --key bob --from alice --id 1 --amount 2",
        "order deposit --key alice --amount 2 --asset USD --sponsor bob",
    ] {
        shell.assert_failure(
            &format!("{command} --rpc {}", proxy.address),
            "in asset 2, but a validator reports",
        );
    }
}
