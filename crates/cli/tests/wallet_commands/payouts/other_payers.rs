//! A payout beside a program that pays from the same wallet.

use std::collections::{BTreeMap, VecDeque};
use std::process::{Child, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mesa_api::Commitment;
use mesa_client::{Client, ClientOptions, SignedTransaction, Wallet};
use mesa_types::{AccountId, Instruction, Leg, Reference, WalletId};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{interrupt_payout, write_list};
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const BOB_EUR: AccountId = AccountId(7);
const CAROL_EUR: AccountId = AccountId(10);

/// The transactions that each other payer has yet to send, by the address of its validator.
static UNSENT_TRANSACTIONS: Mutex<BTreeMap<String, VecDeque<SignedTransaction>>> =
    Mutex::new(BTreeMap::new());

fn build_transfer(to: AccountId, euros: u64, reference: &str) -> Instruction {
    let reference = Reference::try_from_iter(reference.bytes()).unwrap();
    Instruction::Transfer { leg: Leg { from: AccountId(4), to, amount: 100 * euros }, reference }
}

pub fn open_wallet(shell: &Shell) -> (Runtime, Wallet) {
    let (runtime, key) =
        (Runtime::new().unwrap(), shell.cluster.get_directory().read_wallet("alice").unwrap().key);
    let wallet = runtime.block_on(async {
        let client = Client::connect(&shell.cluster.list_rpc_addresses(), ClientOptions::default()).await?;
        Wallet::open(client, WalletId(1), key).await
    });
    (runtime, wallet.unwrap())
}

/// Executes the other payer's next transaction before `request` submits one with the same nonce.
fn supersede_submission(address: &str, request: &mut Value) -> Option<Value> {
    let mesa_api::encoding::Base64(bytes) =
        serde_json::from_value(request["params"]["transactions"][0].clone()).ok()?;
    let nonce = mesa_types::Transaction::decode(&bytes).ok()?.body.envelope.nonce;
    let transaction = {
        let mut lists = UNSENT_TRANSACTIONS.lock().unwrap();
        let unsent = lists
            .get_mut(address)
            .filter(|unsent| unsent.front().is_some_and(|next| next.envelope.nonce == nonce))?;
        unsent.pop_front()?
    };
    let consume_nonce = async {
        let client = Client::connect(&[address], ClientOptions::default()).await?;
        client.submit_transactions(&[transaction], Commitment::Confirmed).await
    };
    // This thread runs the proxy's runtime, so it cannot run another one.
    std::thread::scope(|scope| {
        drop(scope.spawn(|| Runtime::new().unwrap().block_on(consume_nonce).unwrap()))
    });
    None
}

/// Returns a proxy whose submissions lose their first nonce to `transactions`.
fn start_other_payer(shell: &Shell, transactions: &[SignedTransaction]) -> Proxy {
    let address = shell.cluster.get_rpc_address(0);
    let proxy = Proxy::start(&address, None);
    UNSENT_TRANSACTIONS.lock().unwrap().insert(address, transactions.to_vec().into());
    proxy.set_faults(Faults { intercept_request: Some(supersede_submission), ..Faults::default() });
    proxy
}

/// Starts a payout of `rows`, whose submissions lose their first nonce to `transactions`.
fn start_payout(shell: &Shell, rows: &[&str], transactions: &[SignedTransaction]) -> (Child, Proxy) {
    let proxy = start_other_payer(shell, transactions);
    write_list(shell, "pay.csv", rows);
    let mut command =
        shell.build_command(&format!("payout pay.csv --key alice --output json --rpc {}", proxy.address));
    (command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap(), proxy)
}

/// Returns the payout's `[paid, totals, fees]`, its error, and bob's balance.
fn wait_for_payout(shell: &Shell, (child, _proxy): (Child, Proxy)) -> (Value, String, Value) {
    let output = child.wait_with_output().unwrap();
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    // A stopped payout does not wait for finality.
    let mut balances = shell.run_json("balance bob --asset EUR --commitment confirmed");
    (
        json!([summary["paid"], summary["totals"], summary["fees"]]),
        String::from_utf8(output.stderr).unwrap(),
        balances["accounts"][0]["balance"].take(),
    )
}

/// Runs a payout of `rows` beside a payer that sends `instructions` from `first_nonce` on.
fn run_payout(
    shell: &Shell,
    rows: &[&str],
    first_nonce: u64,
    instructions: &[Instruction],
) -> (Value, String, Value) {
    let (runtime, wallet) = open_wallet(shell);
    wallet.observe_chain_nonce(first_nonce);
    let transactions = runtime.block_on(wallet.sign_instructions(instructions.to_vec())).unwrap();
    wait_for_payout(shell, start_payout(shell, rows, &transactions))
}

const ROWS: [&str; 3] = ["2,1,EUR,a", "2,20,EUR,b", "2,300,EUR,c"];

#[test]
fn payout_pays_its_superseded_rows() {
    // The third attempt starts with 8 noops, of which 7 execute.
    for (first_nonce, noop_count, expected_fees) in [(1, 1, "0.03 USD"), (0, 3, "0.09 USD")] {
        let (summary, error, balance) =
            run_payout(&Shell::start(1), &ROWS, first_nonce, &vec![Instruction::Noop; noop_count]);
        assert_eq!((summary, &*error), (json!([3, ["321.00 EUR"], expected_fees]), ""));
        assert_eq!(balance, "1000321.00");
    }
}

#[test]
fn payout_stops_before_noops_that_its_funds_do_not_cover() {
    let shell = Shell::start(1);
    // 0.08 USD remain, and 0.06 after the other payer's two noops.
    shell.run_text("transfer --key alice --to bob --amount 999999.91");
    let (summary, error, balance) = run_payout(&shell, &ROWS, 1, &vec![Instruction::Noop; 2]);
    assert!(error.contains("has 0.06 USD available, expected at least 0.10 USD"), "{error}");
    assert_eq!((&summary[0], balance), (&json!(0), json!("1000000.00")));
    assert_eq!(shell.read_balance("alice", "USD"), "0.06");
}

#[test]
fn stopped_payout_reports_the_total_that_it_paid() {
    let (summary, error, balance) =
        run_payout(&Shell::start(1), &ROWS, 1, &[build_transfer(BOB_EUR, 20, "b")]);
    assert!(error.contains("line 3: paid at"), "{error}");
    assert_eq!((summary, balance), (json!([1, ["1.00 EUR"], "0.01 USD"]), json!("1000021.00")));
}

/// Returns a command's proxy, through which a transfer to bob with `reference` supersedes the second of [`ROWS`].
fn supersede_second_row(shell: &Shell, reference: &str) -> Proxy {
    let (runtime, wallet) = open_wallet(shell);
    wallet.observe_chain_nonce(1);
    let instructions = [build_transfer(BOB_EUR, 300, reference)];
    start_other_payer(shell, &runtime.block_on(wallet.sign_instructions(instructions)).unwrap())
}

#[test]
fn transfer_that_supersedes_a_row_stops_the_later_row_that_it_pays() {
    for is_resumed in [false, true] {
        let shell = Shell::start(1);
        write_list(&shell, "pay.csv", &ROWS);
        if is_resumed {
            interrupt_payout(&shell, "pay.csv --single-transfers", true);
        }
        let proxy = supersede_second_row(&shell, "c");
        let command = format!("payout pay.csv --key alice --single-transfers --rpc {}", proxy.address);
        shell.assert_failure(&command, "line 4: paid at");
        assert_eq!(shell.run_json(&format!("{command} --skip-paid"))["paid"], 1);
        assert_eq!(shell.read_balance("bob", "EUR"), "1000321.00");
    }
}

#[test]
fn unrelated_transfer_that_supersedes_a_row_costs_no_noop() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &ROWS);
    let proxy = supersede_second_row(&shell, "unrelated");
    shell.run_text(&format!("payout pay.csv --key alice --single-transfers --rpc {}", proxy.address));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000621.00");
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 4);
}

/// Runs a payout of single transfers, whose row `n` pays bob `n` EUR without a reference, beside a payer that sends each
/// of `instructions` with its nonce. Returns the error.
fn run_single_transfers(
    shell: &Shell,
    row_count: u64,
    instructions: &[(u64, Instruction)],
) -> (String, Proxy) {
    let (runtime, wallet) = open_wallet(shell);
    let transactions = Vec::from_iter(instructions.iter().flat_map(|(nonce, instruction)| {
        wallet.observe_chain_nonce(*nonce);
        runtime.block_on(wallet.sign_instructions(vec![instruction.clone()])).unwrap()
    }));
    let proxy = start_other_payer(shell, &transactions);
    write_ascending_rows(shell, row_count);
    let command = format!("payout pay.csv --key alice --single-transfers --rpc {}", proxy.address);
    let output = shell.build_command(&command).output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.success(), error.is_empty(), "{error}");
    (error, proxy)
}

fn write_ascending_rows(shell: &Shell, row_count: u64) {
    let rows = Vec::from_iter((1..=row_count).map(|amount| format!("2,{amount},EUR,")));
    write_list(shell, "pay.csv", &Vec::from_iter(rows.iter().map(String::as_str)));
}

#[test]
fn repetition_of_a_row_of_an_earlier_round_is_reported() {
    let (error, _) = run_single_transfers(&Shell::start(1), 19, &[(17, build_transfer(BOB_EUR, 1, ""))]);
    assert!(error.contains("May be paid twice: line 2:"), "{error}");
}

#[test]
fn consecutive_supersessions_cost_no_noop() {
    let shell = Shell::start(1);
    assert_eq!(run_single_transfers(&shell, 5, &[(1, Instruction::Noop), (2, Instruction::Noop)]).0, "");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000015.00");
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 7);
}

#[test]
fn round_without_another_payer_restores_sequential_sending() {
    let shell = Shell::start(1);
    // The third round has 8 noops and 16 rows, so the fourth begins with nonce 26.
    let instructions =
        [(0, Instruction::Noop), (1, Instruction::Noop), (28, build_transfer(BOB_EUR, 20, ""))];
    let (error, _) = run_single_transfers(&shell, 20, &instructions);
    assert!(error.contains("match 1 of the 2 unpaid rows"), "{error}");
}

#[test]
fn search_after_a_supersession_omits_the_blocks_of_earlier_rounds() {
    let shell = Shell::start(1);
    let (error, proxy) = run_single_transfers(&shell, 19, &[(17, Instruction::Noop)]);
    assert_eq!(error, "");
    let searches =
        proxy.list_parameters("getHistory").into_iter().filter(|request| request["oldestFirst"] == true);
    let mut heights = Vec::from_iter(searches.filter_map(|request| request["minHeight"].as_u64()));
    heights.retain(|height| *height > 1);
    heights.dedup();
    assert!(heights[1..].iter().min() > heights.first(), "{heights:?}");
}

#[test]
fn round_that_outlasts_its_expiry_is_continued() {
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let delay_submission = |_: &str, request: &mut Value| {
        if request["method"] == "submitAndWait" {
            std::thread::sleep(Duration::from_secs(3));
        }
        None
    };
    proxy.set_faults(Faults { intercept_request: Some(delay_submission), ..Faults::default() });
    write_ascending_rows(&shell, 11);
    let summary =
        shell.run_json(&format!("payout pay.csv --key alice --single-transfers --rpc {}", proxy.address));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000066.00");
    let nonce = shell.run_json("wallet show alice")["nonce"].take();
    assert_eq!(summary["fees"], format!("0.{nonce} USD"));
}

#[test]
#[should_panic(expected = "the fees exceed those of the dry run")]
fn known_issue_slow_payout_exceeds_its_fee_estimate() {
    static IS_DELAYED: AtomicBool = AtomicBool::new(false);
    // The second round is then no larger than the first.
    let delay_first_submission = |_: &str, request: &mut Value| {
        if request["method"] == "submitAndWait" && !IS_DELAYED.swap(true, Ordering::Relaxed) {
            std::thread::sleep(Duration::from_secs(4));
        }
        None
    };
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(delay_first_submission), ..Faults::default() });
    let rows = Vec::from_iter((0..4100).map(|index| format!("2,0.01,EUR,row-{index}")));
    write_list(&shell, "pay.csv", &[&rows.join("\n")]);
    let [stated, charged] = ["--dry-run", ""].map(|option| {
        shell.run_json(&format!("payout pay.csv --key alice --rpc {} {option}", proxy.address))["fees"].take()
    });
    assert_eq!(stated, charged, "the fees exceed those of the dry run");
}

#[test]
fn rows_that_the_expiry_leaves_unsent_do_not_make_a_payer_busy() {
    /// By nonce.
    static COMMANDS: Mutex<BTreeMap<u64, std::process::Command>> = Mutex::new(BTreeMap::new());
    let delay_submission = |_: &str, request: &mut Value| {
        let mesa_api::encoding::Base64(bytes) =
            serde_json::from_value(request["params"]["transactions"][0].clone()).ok()?;
        let nonce = mesa_types::Transaction::decode(&bytes).ok()?.body.envelope.nonce;
        let end_time =
            std::time::Instant::now() + Duration::from_millis(if (1..8).contains(&nonce) { 4000 } else { 0 });
        if let Some(mut command) = COMMANDS.lock().unwrap().remove(&nonce) {
            command.output().unwrap();
        }
        std::thread::sleep(end_time.saturating_duration_since(std::time::Instant::now()));
        None
    };
    let shell = Shell::start(1);
    // The first ends the first round. The second round then pays at most 6 of its 16 rows before its expiry.
    let transfer = "transfer --key alice --to carol --amount 1 --asset EUR --state-dir other";
    COMMANDS.lock().unwrap().extend([0, 2].map(|nonce| (nonce, shell.build_command(transfer))));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(delay_submission), ..Faults::default() });
    write_ascending_rows(&shell, 24);
    shell.run_text(&format!("payout pay.csv --key alice --single-transfers --rpc {}", proxy.address));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000300.00");
    let submissions = proxy.list_parameters("submitAndWait");
    let sizes =
        Vec::from_iter(submissions.iter().map(|request| request["transactions"].as_array().unwrap().len()));
    assert_eq!(sizes.iter().max(), Some(&1), "{sizes:?}");
}

#[test]
fn payment_directly_before_the_reservation_stops_a_payout() {
    let instructions = [Instruction::Noop, Instruction::Noop, build_transfer(BOB_EUR, 300, "c")];
    let (summary, error, balance) = run_payout(&Shell::start(1), &ROWS, 0, &instructions);
    assert!(error.contains("line 4: paid at"), "{error}");
    assert_eq!((summary, balance), (json!([0, [], "0.01 USD"]), json!("1000300.00")));
}

/// Runs a payout beside a busy payer, which pays the last row between the round's search and its payments.
fn pay_row_during_noops() -> (Value, String, Value) {
    // Nonce 3 makes the reservation, so nonce 4 follows the search.
    let shell = Shell::start(1);
    let (runtime, wallet) = open_wallet(&shell);
    let instructions = [vec![Instruction::Noop; 4], vec![build_transfer(BOB_EUR, 300, "c")]].concat();
    let mut transactions = runtime.block_on(wallet.sign_instructions(instructions)).unwrap();
    transactions.remove(3);
    wait_for_payout(&shell, start_payout(&shell, &ROWS, &transactions))
}

#[test]
#[should_panic(expected = "the row is paid twice")]
fn known_issue_payout_repeats_a_transfer_of_a_busy_payer() {
    assert!(pay_row_during_noops().2 != "1000621.00", "the row is paid twice");
}

#[test]
fn payment_of_a_row_during_its_round_is_reported() {
    let (summary, error, balance) = pay_row_during_noops();
    assert_eq!((&summary[0], balance), (&json!(3), json!("1000621.00")));
    assert!(
        error.contains("1 rows that this payout paid may be paid twice") && error.contains("line 4: paid at"),
        "{error}"
    );
}

#[test]
fn reservation_inside_that_of_another_payout_pays_nothing() {
    let shell = Shell::start(1);
    let (runtime, wallet) = open_wallet(&shell);
    // The other payout's last row has a nonce above every one that this payout signs.
    let mut other_rows = vec![build_transfer(CAROL_EUR, 1, ""); 20];
    other_rows.push(build_transfer(BOB_EUR, 300, "c"));
    let mut transactions = runtime.block_on(wallet.sign_instructions(vec![Instruction::Noop; 2])).unwrap();
    transactions.extend(runtime.block_on(wallet.sign_batch(other_rows)).unwrap());
    let payout = start_payout(&shell, &ROWS, &transactions[..3]);
    while shell.run_json("wallet show alice")["nonce"].as_u64() < Some(4) {}
    std::thread::sleep(Duration::from_secs(1));
    runtime.block_on(wallet.submit_transactions(&transactions[4..], Commitment::Confirmed)).unwrap();
    let (_, error, balance) = wait_for_payout(&shell, payout);
    assert_eq!(balance, "1000300.00");
    assert!(error.contains("line 4: paid at"), "{error}");
}

#[test]
fn payout_waits_for_the_reservation_of_a_sponsored_noop() {
    let shell = Shell::start(1);
    let (runtime, mut wallet) = open_wallet(&shell);
    let sponsor_key = shell.cluster.get_directory().read_wallet("carol").unwrap().key;
    runtime.block_on(wallet.set_sponsor(WalletId(3), Some(sponsor_key))).unwrap();
    let transactions = runtime
        .block_on(wallet.sign_batch(vec![Instruction::Noop, build_transfer(CAROL_EUR, 1, "")]))
        .unwrap();
    runtime.block_on(wallet.submit_transactions(&transactions[..1], Commitment::Confirmed)).unwrap();
    let payout = start_payout(&shell, &ROWS, &[]);
    std::thread::sleep(Duration::from_secs(1));
    let outcomes =
        runtime.block_on(wallet.submit_transactions(&transactions[1..], Commitment::Confirmed)).unwrap();
    assert!(outcomes[0].get_applied().is_some(), "{outcomes:?}");
    assert_eq!(wait_for_payout(&shell, payout).2, "1000321.00");
}

#[test]
fn only_the_failed_payments_of_a_batch_are_sent_again() {
    let (shell, rows) = (Shell::start(1), [&ROWS[..], &["3,5,EUR,d"]].concat());
    let (summary, error, balance) = run_payout(&shell, &rows, 0, &[build_transfer(CAROL_EUR, 999_900, "")]);
    assert!(error.contains("failed with insufficient_funds"), "{error}");
    assert_eq!((summary, balance), (json!([3, ["26.00 EUR"], "0.02 USD"]), json!("1000021.00")));
    assert!(shell.read_file("pay.result.csv").contains(",c,unpaid,failed with insufficient_funds,"));
    shell.run_text("transfer --key carol --to alice --amount 1000 --asset EUR");
    assert_eq!(shell.run_json("payout pay.csv --key alice")["totals"], json!(["300.00 EUR"]));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000321.00");
}

#[test]
fn copies_on_three_machines_beside_a_busy_payer_pay_each_row_once() {
    let shell = Shell::start(1);
    let (runtime, wallet) = open_wallet(&shell);
    let rows = Vec::from_iter((0..300).map(|index| format!("2,0.01,EUR,row-{index}\n")));
    std::thread::scope(|scope| {
        let threads = [(0, ""), (100, "--single-transfers"), (200, "")].map(|(start, option)| {
            shell.write_file(
                &format!("{start}.csv"),
                format!("to,amount,asset,payment_id\n{}", rows[start..].concat()),
            );
            let (shell, command) =
                (&shell, format!("payout {start}.csv --key alice --state-dir state-{start} {option}"));
            // A run stops once for each other machine that pays some of its rows meanwhile.
            scope.spawn(move || {
                loop {
                    let output = shell.build_command(&command).output().unwrap();
                    if output.status.success() {
                        break;
                    }
                    let error = String::from_utf8(output.stderr).unwrap();
                    assert!(error.contains("payments during this run match"), "{error}");
                }
            })
        });
        while !threads.iter().all(|thread| thread.is_finished()) {
            let payment = wallet.execute_instruction(build_transfer(CAROL_EUR, 1, ""), Commitment::Confirmed);
            runtime.block_on(payment).unwrap();
        }
    });
    assert_eq!(shell.read_balance("bob", "EUR"), "1000003.00");
}
