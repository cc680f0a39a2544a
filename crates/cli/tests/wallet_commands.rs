//! Runs the wallet commands against a cluster of validator processes, as a user would.

use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use mesa_api::encoding::Base64;
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::{AccountId, Envelope, Instruction, Leg, Slot, TransactionBody, WalletId};
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");

/// A working directory whose `mesa-data` is a running cluster's.
struct Shell {
    cluster: LocalCluster,
    directory: tempfile::TempDir,
}

impl Shell {
    /// Short slots shorten each wait for finality.
    fn start(validator_count: usize) -> Self {
        let mut network = TestNetwork::new_local(validator_count);
        network.parameters.slot_duration_ms = Some(if validator_count == 1 { 4 } else { 20 });
        network.tuning.core_count = Some(2);
        let (cluster, directory) =
            (LocalCluster::start(PROGRAM, network).unwrap(), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(cluster.get_directory().get_path(), directory.path().join("mesa-data"))
            .unwrap();
        Self { cluster, directory }
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.env_clear().env("MESA_RPC", self.cluster.list_rpc_addresses().join(","));
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        command
    }

    fn run_text(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        assert!(status.success(), "mesa {arguments} failed: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_text(&format!("{arguments} --output json"))).unwrap()
    }

    fn assert_failure(&self, arguments: &str, expected: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && stderr.contains(expected),
            "mesa {arguments}: stderr is {stderr:?}, expected {expected:?}"
        );
    }

    fn read_balance(&self, wallet: &str, asset: &str) -> Value {
        self.run_json(&format!("balance {wallet} --asset {asset}"))["accounts"][0]["balance"].take()
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.directory.path().join(name), content).unwrap();
    }

    fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.path().join(name)).unwrap_or_default()
    }
}

fn list_code_blocks<'a>(page: &'a str, language: &'a str) -> impl Iterator<Item = &'a str> {
    page.split("```")
        .skip(1)
        .step_by(2)
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

#[test]
fn manual_runs_from_top_to_bottom() {
    let (shell, page) = (Shell::start(1), include_str!("../../../docs/cli.md"));
    shell.write_file("payroll.csv", list_code_blocks(page, "csv").next().unwrap());
    for line in list_code_blocks(page, "sh").flat_map(str::lines) {
        assert!(!shell.run_text(line.strip_prefix("mesa ").unwrap()).is_empty());
    }
    // 12.50 + 74.20 + 1,100 + 1,250.50 in, 301.50 and two fees out.
    assert_eq!(shell.read_balance("bob", "USD"), "1002135.68");
    assert_eq!(shell.read_balance("bob", "EUR"), "999040.00");
    assert_eq!(shell.read_balance("bob", "ACME"), "10003");
    assert_eq!(shell.read_balance("carol", "GOLD"), "499.875");
    assert!(shell.read_file("statement.csv").ends_with(",,closing_balance,,,,1002437.19,\n"));
    shell.assert_failure("transfer --key dave.json --to bob --amount 1", "unauthorized_key");
    shell.assert_failure("order book", "select one with --market");
}

#[test]
fn failures_name_their_cause_and_move_no_funds() {
    let shell = Shell::start(1);
    shell.run_text("keygen trading.json");
    shell.assert_failure("keygen trading.json", "already exists");
    shell.assert_failure("transfer --key trading.json --to bob --amount 1", "has no wallet");
    shell.run_text("wallet set-trade-key --key alice --new-key trading.json");
    shell.run_text("order deposit --key alice --amount 5 --asset ACME");
    shell.run_text("order place --key trading.json --side sell --quantity 5 --price 1");
    shell.run_text("settle create deal.json --leg alice,bob,5,EUR --leg bob,alice,1000006,EUR");
    shell.run_text("settle sign deal.json --key alice --yes");
    for (arguments, expected) in [
        ("transfer --key alice --to bob --amount 0.001", "has 3 decimals"),
        ("transfer --key alice --to bob --amount -1", "expected digits"),
        ("transfer --key alice --to 99 --amount 1", "wallet 99 does not exist"),
        ("transfer --key alice --to bob --amount 1 --asset XYZ", "expected one of: USD, EUR, ACME"),
        ("transfer --key bob --to alice --amount 1000000.01 --asset EUR", "insufficient_funds"),
        ("transfer --key trading.json --to bob --amount 1", "unauthorized_key"),
        ("order withdraw --key trading.json --amount 1 --asset ACME", "unauthorized_key"),
        ("order place --key bob --side buy --quantity 1 --price 1", "mesa order deposit"),
        ("asset mint --key bob --amount 1 --asset EUR", "not_authorized"),
        ("hold void --key bob --from alice --id 0", "no live hold 0"),
        ("wallet open --key alice --new-key trading.json", "already belongs to wallet 1"),
        ("wallet link trading.json 2", "already belongs to wallet 1"),
        ("settle sign deal.json --key carol --yes", "expected wallet 1, wallet 2"),
        ("settle sign deal.json --key bob", "pass --yes"),
        ("settle submit deal.json", "missing signatures: wallet 2"),
        (&format!("balance bob --verify --chain-id {}", "0".repeat(64)), "serves chain"),
    ] {
        shell.assert_failure(arguments, expected);
    }
    shell.run_text("settle sign deal.json --key bob --yes");
    shell.assert_failure("settle submit deal.json", "insufficient_funds at index 1");
    assert_eq!([shell.read_balance("alice", "EUR"), shell.read_balance("bob", "EUR")], ["1000000.00"; 2]);
}

#[test]
fn payout_pays_each_row_once_through_kills_and_a_failover() {
    const ROW_COUNT: usize = 9000;
    let mut shell = Shell::start(4);
    let rows: String = (0..ROW_COUNT).map(|index| format!("2,0.01,EUR,row {index}\n")).collect();
    shell.write_file("pay.csv", format!("wallet,amount,asset,reference\n{rows}"));
    for kill_count in 0..3 {
        let count_signed = |shell: &Shell| shell.read_file("pay.csv.journal").matches("{\"signed\"").count();
        let (initial_count, deadline) = (count_signed(&shell), Instant::now() + Duration::from_secs(120));
        let mut child = shell
            .build_command("payout pay.csv --key alice")
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        // Kills the command once it has journaled another batch, which may or may not have been sent.
        while count_signed(&shell) == initial_count && child.try_wait().unwrap().is_none() {
            assert!(Instant::now() < deadline, "the payout made no progress");
            std::thread::sleep(Duration::from_millis(1 + 10 * kill_count));
        }
        child.kill().unwrap();
        child.wait().unwrap();
    }
    shell.cluster.kill_validator(0).unwrap();
    let summary = shell.run_json("payout pay.csv --key alice");
    assert_eq!(
        summary["paid"].as_u64().unwrap() + summary["already_paid"].as_u64().unwrap(),
        ROW_COUNT as u64
    );
    assert_eq!(shell.read_balance("bob", "EUR"), "1000090.00");
    assert_eq!(shell.read_file("pay.result.csv").matches(",paid,").count(), ROW_COUNT);

    let statement = shell.run_json("statement bob --asset EUR");
    assert_eq!((&statement["row_count"], &statement["credits"]), (&json!(ROW_COUNT), &json!("90.00")));
    let id = statement["rows"][1]["transaction_id"].as_str().unwrap();
    assert_eq!(shell.run_json(&format!("transaction {id} --verify"))["reference"], "row 0");
}

#[test]
fn payout_recognizes_paid_rows_in_a_resaved_file_and_refuses_edits() {
    let shell = Shell::start(1);
    let pay = "payout pay.csv --key alice";
    shell.write_file("pay.csv", "wallet,amount,asset\n2,1000000.01,EUR\n");
    shell.assert_failure(pay, "has 1000000.00 EUR available, expected at least 1000000.01 EUR");
    shell.write_file("pay.csv", "wallet,amount,asset\n2,1,EUR\n99,1,EUR\n");
    shell.assert_failure(pay, "line 3: wallet 99 does not exist");
    shell.write_file("pay.csv", "wallet,amount,asset,reference\n2,1250.5,EUR,=Café\n2,1,EUR,\n2,1,EUR,\n");
    assert_eq!(shell.run_json(&format!("{pay} --dry-run"))["totals"], json!(["1252.50 EUR"]));
    assert_eq!(shell.run_json(pay)["paid"], 3);
    assert!(shell.read_file("pay.result.csv").contains(",'=Café,paid,"));

    let resaved = "\u{feff}Payroll\r\nTo;Currency;Memo;Amount\r\n2;eur;;1,00\r\n2;eur;=Café;1.250,50 €\r\n2;eur;;1,00\r\n2;eur;new;7\r\n";
    shell.write_file("pay.csv", Vec::from_iter(resaved.encode_utf16().flat_map(u16::to_le_bytes)));
    let summary = shell.run_json(pay);
    assert_eq!((&summary["paid"], &summary["already_paid"]), (&json!(1), &json!(3)));

    shell.write_file("pay.csv", resaved.replace(";7", ";8"));
    shell.assert_failure(pay, "an earlier run sent 7.00 EUR to wallet 2");
    shell.write_file("pay.csv", resaved);
    shell.assert_failure("payout pay.csv --key carol", "its payer is wallet 1");
    shell.assert_failure("payout pay.result.csv --key alice", "result file");
    std::fs::remove_file(shell.directory.path().join("pay.csv.journal")).unwrap();
    shell.assert_failure(pay, "rows may be paid already");
    assert_eq!(shell.read_balance("bob", "EUR"), "1001259.50");
}

#[test]
fn adjacent_statements_join_without_gap_or_overlap() {
    let shell = Shell::start(1);
    let pay = |amount| {
        shell.run_json(&format!(
            "transfer --key alice --to bob --amount {amount} --asset EUR --reference @SUM(A1)"
        ))
    };
    pay(1);
    let boundary_ms = pay(20)["record"]["timestampMs"].as_i64().unwrap();
    pay(300);
    let boundary = jiff::Timestamp::from_millisecond(boundary_ms).unwrap();
    let read_balances = |period: &str| {
        let summary = shell.run_json(&format!("statement bob --asset EUR {period}"));
        [summary["opening_balance"].clone(), summary["closing_balance"].clone()]
    };
    assert_eq!(read_balances(&format!("--to {boundary}")), ["1000000.00", "1000001.00"]);
    assert_eq!(read_balances(&format!("--from {boundary}")), ["1000001.00", "1000321.00"]);
    assert_eq!(read_balances("--to 2001-01-01"), ["1000000.00"; 2]);
    assert_eq!(read_balances("--from 2999-01-01"), ["1000321.00"; 2]);
    assert!(shell.run_text("statement bob --asset EUR").contains(",transfer,1,'@SUM(A1),20.00,1000021.00,"));
    shell.assert_failure("statement bob --from 01/02/2027", "expected a date such as");
}

#[test]
fn payout_signs_a_row_again_once_its_journaled_transaction_is_proven_unpaid() {
    let shell = Shell::start(1);
    shell.write_file("pay.csv", "wallet,amount,asset\n2,1,EUR\n2,20,EUR\n");
    let (alice, chain_id) = (
        shell.cluster.get_directory().read_wallet("alice").unwrap(),
        shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id(),
    );
    // As if a run had died before sending: the first nonce is then taken, and the second transaction expires.
    let mut journal =
        format!("{}\n", json!({ "header": { "version": 1, "chain_id": chain_id, "payer": 1 } }));
    for (nonce, amount) in [(0, 100), (1, 2000)] {
        let envelope =
            Envelope { wallet: WalletId(1), nonce, expiry_slot: Slot(4), fee: 1, fee_account: AccountId(3) };
        let transfer = Instruction::Transfer {
            leg: Leg { from: AccountId(4), to: AccountId(7), amount },
            reference: Default::default(),
        };
        let (_, bytes) = TransactionBody::new(envelope, Default::default(), transfer)
            .encode_signed(&chain_id, |_, id| alice.key.authorize_transaction(id));
        let row = json!({ "payment": { "wallet": 2, "asset": 1, "amount": amount, "reference": "" }, "occurrence": 0 });
        journal += &format!("{}\n", json!({ "signed": { "row": row, "transaction": Base64(bytes.into()) } }));
    }
    shell.write_file("pay.csv.journal", journal);
    shell.run_text("transfer --key alice --to carol --amount 1 --asset EUR");
    assert_eq!(shell.run_json("payout pay.csv --key alice --dry-run")["unresolved"], 2);
    assert_eq!(shell.run_json("payout pay.csv --key alice")["paid"], 2);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000021.00");
    // The transfer, one noop and the two payments.
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 4);
}
