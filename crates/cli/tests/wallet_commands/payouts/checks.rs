//! What a payout checks before it pays.

use mesa_api::Commitment;
use mesa_api::encoding::Base64;
use mesa_crypto::SigningKey;
use mesa_types::Instruction;
use serde_json::{Value, json};

use super::write_list;
use crate::payment_ids::open_wallet;
use crate::proxy::{Faults, Proxy};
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
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "3,2,EUR,b"]);
    let signers = "--key alice --sponsor bob --cosigner operator --cosigner carol --cosigner dave.json";
    assert_eq!(shell.run_json(&format!("payout pay.csv {signers}"))["fees"], "0.09 USD");
    assert_eq!(shell.read_balance("bob", "USD"), "999999.91");
}

#[test]
fn options_in_the_error_pay_a_file_with_restrictions() {
    let shell = Shell::start(1);
    let header = "from,to,amount,asset,status,date,\"Payee's\n$(note) hold\"";
    shell.write_file("pay.csv", format!("Acme's draft `list`,,\n{header}\n1,2,5,EUR,approved,2020-01-31,\n"));
    let stderr = String::from_utf8(
        shell.build_command("payout pay.csv --key alice --expect-total 5").output().unwrap().stderr,
    )
    .unwrap();
    assert_eq!(shell.read_balance("bob", "EUR"), "1000000.00");
    let (command, mut script) = (shell.build_command(""), std::process::Command::new("sh"));
    let options = stderr.lines().last().unwrap();
    script
        .arg("-c")
        .arg(format!("\"$0\" payout pay.csv --id may --key alice --expect-total 5 {options}"))
        .arg(command.get_program());
    script.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    assert!(script.current_dir(&shell.directory).output().unwrap().status.success(), "{stderr}");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
}

#[test]
fn control_totals_cover_the_whole_file() {
    let (shell, command) = (Shell::start(1), "payout pay.csv --key alice");
    write_list(&shell, "pay.csv", &["2,1000.50,EUR,a", "3,200,EUR,b"]);
    shell
        .assert_failure(&format!("{command} --expect-total 1200.51"), "is 1200.50 EUR, expected 1200.51 EUR");
    assert_eq!(shell.run_json(&format!("{command} --expect-total 1,200.50 --expect-rows 2"))["paid"], 2);
    write_list(&shell, "pay.csv", &["2,1000.50,EUR,a", "3,200,EUR,b", "3,7,USD,c"]);
    for (options, expected) in [
        ("--expect-rows 2", "has 3 rows, expected 2"),
        ("--expect-total 1207.50", "the file has 2 assets"),
        ("--expect-total 1200.50:EUR", "is 7.00 USD and 1200.50 EUR, expected 1200.50 EUR"),
        ("--expect-total 7:USD --expect-total 7:id:0", "USD has another total"),
    ] {
        shell.assert_failure(&format!("{command} {options}"), expected);
    }
    assert_eq!(
        shell.run_json(&format!("{command} --expect-total 1200.50:EUR --expect-total 7:USD --amend"))["paid"],
        1
    );
}

#[test]
fn row_that_is_no_payment_is_never_paid() {
    let shell = Shell::start(1);
    for (rows, total, line) in [
        ("A,2,10.00\nB,3,25.00\nRazem,0,30.00", 35, 4),
        ("A,2,1000.00\nB,3,2500.00\nSales,0,3500.00\nC,2,700.00", 4200, 4),
        ("A,2,12.00\nB DO NOT PAY,0,40.00\nC,3,5.00", 17, 3),
        ("A,7,10.00\nB,9,20.00\nTotal,2,30.00", 30, 4),
    ] {
        shell.write_file("pay.csv", format!("name,wallet,amount\n{rows}\n"));
        let command = "payout pay.csv --key alice --asset EUR";
        let output = shell.build_command("").args(command.split(' ')).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && stderr.contains("add --expect-total AMOUNT:EUR"), "{stderr}");
        shell.assert_failure(
            &format!("{command} --expect-total {total}"),
            &format!("line {line}: the row has exactly the difference"),
        );
    }
    assert_eq!(shell.read_balance("alice", "EUR"), "1000000.00");
}

#[test]
fn control_total_detects_a_wrong_decimal_separator() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,\"1,250\",EUR,a"]);
    let command = "payout pay.csv --key alice --dry-run --decimal-separator comma --expect-total";
    shell.assert_failure(&format!("{command} 1,250"), "amount 1,250 is ambiguous");
    shell.assert_failure(&format!("{command} 1250"), "is 1.25 EUR, expected 1250.00 EUR");
    shell.run_text(&format!("{command} 1.25"));
}

#[test]
fn many_payees_share_one_proof_that_a_validator_cannot_alter() {
    const PAYEE_COUNT: u32 = 40;
    let shell = Shell::start(1);
    let (runtime, wallet) = open_wallet(&shell);
    let open_payee = |_| Instruction::OpenWallet { key: SigningKey::generate().get_public_key() };
    let transactions = runtime.block_on(wallet.sign_instructions((0..PAYEE_COUNT).map(open_payee))).unwrap();
    runtime.block_on(wallet.submit_transactions(&transactions, Commitment::Finalized)).unwrap();
    let write_rows = |name: &str, amount: u32, payee_count: u32| {
        let rows = Vec::from_iter((4..4 + payee_count).map(|payee| format!("{payee},{amount},USD,{name}")));
        write_list(&shell, name, &Vec::from_iter(rows.iter().map(String::as_str)));
    };
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let build_command =
        |name: &str| format!("payout {name} --key alice --allow-wallet-ids --rpc {}", proxy.address);

    write_rows("a.csv", 1, PAYEE_COUNT + 1);
    shell.assert_failure(&build_command("a.csv"), "line 42: wallet 44 does not exist");
    write_rows("a.csv", 1, PAYEE_COUNT);
    assert_eq!(shell.run_json(&build_command("a.csv"))["paid"], PAYEE_COUNT);
    assert!(proxy.list_parameters("getWallet").iter().all(|request| request["wallet"] != 4));

    // The first payee gets the account of the second one.
    proxy.alter_values("getAccountListProof", |proof| {
        let mut bytes = serde_json::from_value::<Base64>(proof["list"].take()).unwrap().0.to_vec();
        bytes.swap(8, 44);
        proof["list"] = json!(Base64(bytes.into()));
    });
    write_rows("b.csv", 20, PAYEE_COUNT);
    shell.assert_failure(&build_command("b.csv"), "the accounts are not part of the block's state");

    // A node of an earlier release lacks the method.
    let rename_method = |_: &str, request: &mut Value| {
        if request["method"] == "getAccountListProof" {
            request["method"] = json!("unknownMethod");
        }
        None
    };
    proxy.set_faults(Faults { intercept_request: Some(rename_method), ..Faults::default() });
    assert_eq!(shell.run_json(&build_command("b.csv"))["paid"], PAYEE_COUNT);
    assert_eq!([4, 43].map(|payee| shell.read_balance(&payee.to_string(), "USD")), ["21.00"; 2]);
}
