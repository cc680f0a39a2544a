//! Every command takes an address of its chain, and refuses a mistyped or foreign one before it signs.

use mesa_api::WalletAddress;
use mesa_types::{ChainId, WalletId};

use crate::shell::Shell;

#[test]
fn addresses_name_wallets_in_every_command() {
    let shell = Shell::start(1);
    let bob = shell.run_json("wallet show bob")["address"].as_str().unwrap().to_owned();
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    assert_eq!(bob, WalletAddress::new(&chain_id, WalletId(2)).to_string());
    let (mistyped, foreign) =
        (bob.replacen('q', "p", 1), WalletAddress::new(&ChainId::ZERO, WalletId(2)).to_string());
    shell.run_text("hold place --key bob --to carol --amount 1 --expires-in 1h");
    for command in [
        "transfer --key alice --to WALLET --amount 5 --asset EUR",
        "hold place --key alice --to WALLET --amount 1 --expires-in 1h",
        "hold list WALLET",
        "hold capture --key carol --from WALLET --id 0",
        "asset create GOLD --decimals 0 --issuer WALLET --key operator",
        "asset mint --to WALLET --amount 7 --asset EUR --key operator",
        "wallet open-account GOLD --owner WALLET --key alice",
        "wallet show WALLET",
        "wallet link mesa-data/wallets/bob.json WALLET",
        "settle create first.json --leg alice,WALLET,1,USD",
        "settle create second.json --leg alice,carol,1,USD --sender WALLET",
        "balance WALLET",
        "history WALLET",
        "statement WALLET",
        "order list WALLET",
    ] {
        shell.assert_failure(&command.replace("WALLET", &mistyped), "checksum does not match");
        shell.assert_failure(&command.replace("WALLET", &foreign), "belongs to another chain");
        let text = shell.run_text(&command.replace("WALLET", &bob));
        let shows_no_wallet =
            ["asset create", "history", "statement"].iter().any(|name| command.starts_with(name));
        assert!(shows_no_wallet || text.contains(&bob), "mesa {command} printed:\n{text}");
    }
    shell.write_file("pay.csv", format!("wallet,amount,asset\n{bob},20,EUR\n{mistyped},1,EUR\n"));
    shell.assert_failure("payout pay.csv --key alice", "line 3: address");
    shell.write_file("pay.csv", format!("wallet,amount,asset\n{bob},20,EUR\n"));
    shell.run_text("payout pay.csv --key alice");
    assert!(shell.read_file("pay.result.csv").contains(&bob));
    // The id names the same row, so it is not paid again.
    shell.write_file("pay.csv", "wallet,amount,asset\n2,20,EUR\n");
    crate::payouts::run_paid_payout(&shell, "payout pay.csv --key alice");
    assert_eq!(shell.read_balance(&bob, "EUR"), "1000032.00");
    assert_eq!(shell.run_json("history alice --asset EUR")["rows"][0]["counterparty_address"], bob);

    shell.run_text("keygen dave.json");
    let opened = shell.run_json("wallet open --key alice --new-key dave.json");
    assert_eq!(opened["address"], WalletAddress::new(&chain_id, WalletId(4)).to_string());
}

#[test]
fn key_file_of_another_key_and_ambiguous_amount_are_refused() {
    let shell = Shell::start(1);
    shell.run_text("keygen new.json");
    shell.run_text("wallet rotate-key --key bob --new-key new.json");
    for command in [
        "transfer --key alice --to bob --amount 5",
        "hold place --key alice --to bob --amount 1 --expires-in 1h",
        "asset mint --to bob --amount 7 --asset EUR --key operator",
        "settle create deal.json --leg alice,bob,1,USD",
        "wallet show bob",
        "balance --key bob",
    ] {
        shell.assert_failure(command, "the file is of another chain, or its key was replaced");
    }
    shell.assert_failure("transfer --key alice --to new.json --amount 1.500", "write 1.5000 or 1500");
    shell.run_text("transfer --key alice --to new.json --amount 1.5000");
    assert_eq!(shell.read_balance("2", "USD"), "1000001.49");
}

#[test]
fn demo_wallets_of_another_chain_allow_no_id() {
    let (shell, other) = (Shell::start(1), Shell::start_with_name(1, Some("other".into())));
    let other_key_path = other.cluster.get_directory().get_wallet_path("alice");
    std::fs::copy(&other_key_path, shell.directory.path().join("payer.json")).unwrap();
    let options = format!("--rpc {} --trust-node", other.cluster.get_rpc_address(0));
    for command in ["transfer --key payer.json --to 2 --amount 1", "settle create deal.json --leg 1,2,1,USD"]
    {
        shell.assert_failure(&format!("{command} {options}"), "has no checksum");
    }
    shell.run_text(&format!("transfer --key {} --to 2 --amount 1 {options}", other_key_path.display()));
    assert_eq!(other.read_balance("bob", "USD"), "1000001.00");
}

#[test]
fn errors_show_only_the_host_of_a_url() {
    let shell = Shell::start(1);
    let host = shell.cluster.get_rpc_address(0);
    // One scheme fails at the transport, and the other serves an unexpected chain.
    for (url, expected) in [
        (format!("ftp://bank:dummy-1@{host}/dummy-2?key=dummy-3"), format!("ftp://{host}/...")),
        (format!("http://bank:dummy-1@{host}/?key=dummy-2"), format!("http://{host}/...")),
        (format!("ftp://bank:dummy-1/dummy-2@{host}"), "ftp://...".into()),
        (format!("ftp://dummy-1:1?dummy-2@{host}"), "ftp://...".into()),
        (format!("ftp://bank:dummy-1,ftp://{host}"), "ftp://".into()),
    ] {
        for command in [
            format!("balance 1 --chain-id {}", ChainId::ZERO),
            "status".into(),
            "audit --genesis mesa-data/genesis.json".into(),
        ] {
            if url.starts_with("ftp") || command.starts_with("balance") {
                let output = shell.build_command(&format!("{command} --rpc {url}")).output().unwrap();
                let message = String::from_utf8(output.stderr).unwrap();
                assert!(message.contains(&expected) && !message.contains("dummy"), "{command}: {message}");
            }
        }
    }
}
