//! Each value is printed under its own label. Nothing checks that at run time, so the values in one output all differ.

use mesa_api::WalletAddress;
use mesa_types::WalletId;

use crate::shell::Shell;

/// Returns the output of a command, without each address that follows the id of its own demo wallet.
fn run_without_addresses(shell: &Shell, arguments: &str) -> String {
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    (0..4).map(WalletId).fold(shell.run_text(arguments), |text, wallet| {
        text.replace(&format!("{wallet} ({})", WalletAddress::new(&chain_id, wallet)), &wallet.to_string())
    })
}

/// Requires the output to end with the lines of `expected`, in which `*` stands for a slot, a time or a transaction id.
fn assert_output(shell: &Shell, arguments: &str, expected: &str) {
    let text = run_without_addresses(shell, arguments);
    let split_lines = |text: &str| -> Vec<Vec<String>> {
        text.lines().map(|line| line.split_whitespace().map(str::to_owned).collect()).collect()
    };
    let (lines, expected) = (split_lines(&text), split_lines(expected));
    let mut actual = lines[lines.len().saturating_sub(expected.len())..].to_vec();
    for (line, pattern) in actual.iter_mut().zip(&expected) {
        line.iter_mut()
            .zip(pattern)
            .filter(|(_, word)| *word == "*")
            .for_each(|(word, _)| *word = "*".into());
    }
    assert_eq!(actual, expected, "mesa {arguments} printed:\n{text}");
}

#[test]
fn payments_and_holds_are_printed_under_their_labels() {
    let shell = Shell::start(1);
    assert_output(
        &shell,
        "transfer --key carol --to bob --amount 12.50 --asset EUR --reference A",
        "fee 0.01 USD: wallet 3 now has 999999.99 USD
         debit 12.50 EUR: wallet 3 now has 999987.50 EUR
         credit 12.50 EUR: wallet 2 now has 1000012.50 EUR",
    );
    assert_output(
        &shell,
        "hold place --key carol --to bob --amount 80 --asset EUR --expires-in 1h",
        "placed hold 1 of 80.00 EUR for wallet 2 until *",
    );
    assert_output(&shell, "hold list bob", "ID FROM TO AMOUNT ASSET EXPIRY\n1 3 2 80.00 EUR *");
    assert_output(
        &shell,
        "balance carol --asset EUR",
        "Wallet 3, finalized\nASSET BALANCE HELD ACCOUNT SLOT\nEUR 999987.50 80.00 10 *",
    );
    assert_output(
        &shell,
        "hold capture --key bob --from carol --id 1 --amount 7",
        "closed hold 1 (captured), which reserved 80.00 EUR
         debit 7.00 EUR: wallet 3 now has 999980.50 EUR
         credit 7.00 EUR: wallet 2 now has 1000019.50 EUR",
    );
    assert_output(
        &shell,
        "history carol --asset EUR",
        "TIME TYPE WALLET REFERENCE AMOUNT BALANCE TRANSACTION
         * capture_hold 2 -7.00 999980.50 *
         * transfer 2 A -12.50 999987.50 *",
    );
}

#[test]
fn orders_and_markets_are_printed_under_their_labels() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100 --asset ACME");
    shell.run_text("order deposit --key alice --amount 5000 --asset USD");
    shell.run_text("order place --key alice --side buy --quantity 4 --price 99 --id 8");
    assert_output(
        &shell,
        "order place --key alice --side sell --quantity 10 --price 100.50 --id 9",
        "placed order 9 of wallet 1: sell 10 at 100.50 USD",
    );
    let text =
        run_without_addresses(&shell, "order place --key bob --side buy --quantity 3 --price 101 --ioc");
    assert!(text.contains("filled order 9 of wallet 1: sell 3 at 100.50 USD, 7 remaining"), "{text}");
    assert_output(&shell, "order book", "SIDE PRICE LOTS\nask 100.50 7\nbid 99.00 4");
    assert_output(
        &shell,
        "order list alice",
        "Free: 90 ACME, 4905.50 USD
         Locked: 7 ACME, 396.00 USD
         ID SIDE PRICE LOTS
         8 buy 99.00 4
         9 sell 100.50 7",
    );
    assert_output(
        &shell,
        "order cancel --key alice --id 9",
        "cancelled order 9 of wallet 1: sell 7 at 100.50 USD",
    );
    shell.run_text("asset create GOLD --decimals 4 --issuer bob --key operator");
    assert_output(&shell, "asset list", "2 ACME 0 0 40000\n3 GOLD 4 2 0.0000");
    shell.run_text("market create GOLD/USD --lot-size 0.1 --tick-size 0.05 --key operator");
    assert_output(
        &shell,
        "market list",
        "ID MARKET LOT TICK STATUS\n0 ACME/USD 1 ACME 0.01 USD active\n1 GOLD/USD 0.1000 GOLD 0.05 USD active",
    );
}
