//! What a payout checks before it pays, and what it writes after it has stopped.

use std::sync::OnceLock;

use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::ChainId;
use serde_json::{Value, json};

use super::write_list;
use crate::proxy::Proxy;
use crate::shell::Shell;

#[test]
fn dry_run_names_frozen_accounts_and_counts_the_fees_of_cosigners() {
    let shell = Shell::start(1);
    for command in [
        "asset create CHF --decimals 2 --freezable",
        "wallet open-account CHF --owner alice",
        "wallet open-account CHF --owner bob",
        "asset mint --asset CHF --amount 10 --to alice",
        "asset freeze bob --asset CHF",
    ] {
        shell.run_text(&format!("{command} --key operator"));
    }
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,2,CHF,b"]);
    shell.assert_failure(
        "payout pay.csv --key alice --dry-run",
        "line 3: the CHF account of wallet 2 is frozen",
    );

    shell.run_text("keygen dave.json");
    shell.run_text("wallet open --key carol --new-key dave.json");
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,2,EUR,b"]);
    let signers = "--key alice --sponsor bob --cosigner operator --cosigner carol --cosigner dave.json";
    assert_eq!(shell.run_json(&format!("payout pay.csv {signers}"))["fees"], "0.04 USD");
    assert_eq!(shell.read_balance("bob", "USD"), "999999.96");
}

#[test]
fn forged_history_neither_pays_nor_skips_a_row() {
    static CHAIN_ID: OnceLock<ChainId> = OnceLock::new();
    fn replace_reference(page: &mut Value) {
        for record in
            page["items"].as_array_mut().unwrap().iter_mut().filter(|record| record["reference"] == "INV-1")
        {
            let mut bytes =
                serde_json::from_value::<Base64>(record["transaction"].take()).unwrap().0.to_vec();
            let index = bytes.windows(5).position(|window| window == b"INV-1").unwrap();
            bytes[index + 4] = b'2';
            let forged = SignedTransaction::decode(CHAIN_ID.get().unwrap(), bytes.into()).unwrap();
            record["transaction"] = json!(Base64(forged.bytes));
            record["receipt"]["id"] = json!(forged.id);
            record["reference"] = json!("INV-2");
        }
    }
    let shell = Shell::start(1);
    CHAIN_ID.set(shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id()).unwrap();
    shell.run_text("transfer --key alice --to bob --amount 5 --asset EUR --reference INV-1");
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    proxy.alter_values("getHistory", replace_reference);
    for row in ["2,5,EUR,INV-1", "2,5,EUR,INV-2"] {
        write_list(&shell, "pay.csv", &[row]);
        let command = format!("payout pay.csv --key alice --skip-paid --rpc {}", proxy.address);
        shell.assert_failure(&command, "no validator supplied a valid proof");
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
}
