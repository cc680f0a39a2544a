//! Other programs, holds and interrupted commands on a payout's wallet. Only an id makes two payments one.

use std::sync::atomic::{AtomicBool, Ordering};

use mesa_api::Commitment;
use mesa_client::PaymentKey;
use serde_json::{Value, json};

use super::{interrupt_submission, run_paid_payout, write_invoices, write_list};
use crate::interruptions::{interrupt_command, refuse_transfer};
use crate::payment_ids::{build_transfer, open_wallet};
use crate::proxy::{Alteration, Proxy};
use crate::shell::Shell;

#[test]
fn busy_payer_with_the_ids_of_the_rows_neither_repeats_nor_delays_them() {
    const ROW_COUNT: usize = 500;
    let shell = Shell::start(1);
    write_invoices(&shell, "pay.csv", ROW_COUNT);
    let ((runtime, wallet), is_done) = (open_wallet(&shell), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for index in (0..ROW_COUNT).step_by(2).cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
                runtime.block_on(async {
                    let noops =
                        wallet.sign_instructions(vec![mesa_types::Instruction::Noop; 50]).await.unwrap();
                    let name = format!("INV-{index}");
                    let payment = wallet.submit_payment(
                        PaymentKey::from(&name),
                        build_transfer(1, &name),
                        Commitment::Confirmed,
                    );
                    let (outcomes, outcome) =
                        tokio::join!(wallet.submit_transactions(&noops, Commitment::Confirmed), payment);
                    assert!(outcomes.unwrap().iter().all(|outcome| outcome.get_applied().is_some()));
                    assert!(outcome.unwrap().is_applied());
                });
            }
        });
        let status = shell.build_command("payout pay.csv --key alice").status();
        is_done.store(true, Ordering::Relaxed);
        assert!(status.unwrap().success());
    });
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
}

#[test]
fn hold_stops_a_row_only_by_its_id_whatever_a_node_says_about_holds() {
    let shell = Shell::start(1);
    let (runtime, wallet) = open_wallet(&shell);
    let mesa_types::Instruction::Transfer { leg, reference } = build_transfer(500, "rent") else {
        unreachable!()
    };
    let deadline_ms = runtime.block_on(wallet.get_client().prove_block_time()).unwrap() + 3_600_000;
    let hold = mesa_types::Instruction::PlaceTimedHold { leg, deadline_ms, reference };
    let hold_id =
        runtime.block_on(wallet.submit_payment("HELD", hold, Commitment::Confirmed)).unwrap().get_hold_id();
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let alterations: [Alteration; 3] = [
        |page| page["items"] = json!([]),
        |page| page["items"][0]["amount"] = json!("700"),
        |page| page["items"][0]["holdId"] = json!(9),
    ];
    let commands = [
        format!("hold extend --key alice --to bob --id {hold_id} --add 2"),
        format!("hold capture --key bob --from alice --id {hold_id} --amount 3 --keep-remainder"),
        format!("hold capture --key bob --from alice --id {hold_id} --amount 4"),
    ];
    for (index, (alter, command)) in alterations.into_iter().zip(commands).enumerate() {
        proxy.alter_values("getHolds", alter);
        shell.run_text(&command);
        let payout = format!(
            "payout pay.csv --key alice --id {index} --pay-again --trust-node --rpc {}",
            proxy.address
        );
        shell.write_file("pay.csv", "wallet,amount,asset,reference,payment_id\n2,7,EUR,rent,HELD\n");
        shell.assert_failure(&payout, "line 2: its id is paid with another");
        shell.write_file(
            "pay.csv",
            format!("wallet,amount,asset,reference,payment_id\n2,7,EUR,rent,NEW-{index}\n"),
        );
        assert_eq!(shell.run_json(&payout)["paid"], 1);
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000028.00");
}

#[test]
fn unresolved_transfer_without_an_id_stops_an_equal_row_until_it_is_resolved() {
    let shell = Shell::start(1);
    let interrupted_id =
        interrupt_command(&shell, "transfer --key alice --to bob --amount 5 --reference INV-1");
    let resolve_refused = refuse_transfer(&shell);
    write_list(&shell, "pay.csv", &["3,1,USD,A", "2,5,USD,INV-1"]);
    for (key, resolve) in
        [("alice", format!("resolve {interrupted_id} --key alice --cancel")), ("dave.json", resolve_refused)]
    {
        let payout = format!("payout pay.csv --key {key}");
        let transfer = format!("transfer --key {key} --to bob --amount 5 --reference INV-1 --payment-id A");
        for command in [&payout, &transfer] {
            shell.assert_failure(command, "could pay twice");
        }
        assert_eq!(shell.run_json(&resolve)[0]["status"], "superseded");
        assert_eq!(shell.run_json(&payout)["paid"], 2);
        assert_eq!(shell.run_json(&format!("resolve --key {key}")), json!([]));
    }
    assert_eq!(shell.read_balance("bob", "USD"), "1000010.00");
}

/// `resolve` has no part in it, whether the row is unsigned, unsent, failed or paid.
#[test]
fn transfer_and_row_with_one_id_pay_once_after_any_interruption() {
    let shell = Shell::start(1);
    shell.run_text("payment log --records 64 --key alice");
    for (index, (submission_count, is_delivered)) in
        [(1, false), (3, false), (3, true)].into_iter().enumerate()
    {
        shell.write_file(
            "pay.csv",
            format!("wallet,amount,asset,reference,payment_id\n2,5,EUR,{index},ID-{index}\n"),
        );
        let payout = format!("payout pay.csv --key alice --id {index}");
        let transfer = format!(
            "transfer --key alice --to bob --amount 5 --asset EUR --reference {index} --payment-id ID-{index}"
        );
        interrupt_submission(&shell, &transfer, 1, false);
        interrupt_submission(&shell, &payout, submission_count, is_delivered);
        assert_eq!(shell.run_json("resolve --key alice"), Value::Array(Vec::new()));
        assert_eq!(shell.run_json(&transfer)["status"], "applied");
        run_paid_payout(&shell, &payout);
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000015.00");
}
