//! A `Wallet` assigns no live nonce, returns to the chain's nonce, and releases no cancelled payment.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use futures_util::future::join_all;
use mesa_api::ReadOptions;
use mesa_api::encoding::Base64;
use mesa_api::methods::{GetSlot, Submit};
use mesa_client::{Outcome, SignedTransaction};
use mesa_types::Slot;
use serde_json::json;

use super::*;

async fn sign_payments(wallet: &Wallet, count: usize) -> Vec<SignedTransaction> {
    wallet.sign_instructions(vec![build_transfer(); count]).await.unwrap()
}

/// Also waits until the client's reading of the slot is outdated.
async fn wait_until_expired(wallet: &Wallet, transaction: &SignedTransaction) {
    let options =
        ReadOptions::CONFIRMED.with_min_slot(Slot(transaction.envelope.expiry.get_last_slot().0 + 300));
    wallet.get_client().read(&GetSlot {}, options).await.unwrap();
}

#[test]
fn overlapping_refusals_leave_no_gap() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    shell.run_text("transfer --key alice --to bob --amount 999999.99");
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let send_batches = async |_| {
            for _ in 0..20 {
                let transactions = sign_payments(&wallet, 5).await;
                // Each task adds at most one batch before it sees the gap.
                assert!(transactions[4].envelope.nonce <= 2 * 4 * 5);
                let outcomes =
                    wallet.submit_transactions(&transactions, Commitment::Confirmed).await.unwrap();
                assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Refused(_))));
            }
        };
        join_all((0..4).map(send_batches)).await;
        assert_eq!(sign_payments(&wallet, 1).await[0].envelope.nonce, 1);
    });
}

#[test]
fn resubmitted_nonces_are_not_assigned() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let stored = sign_payments(&open_wallet(&shell, &proxies, TEST_TIMEOUT).await, 6).await;
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let (outcomes, resolution, new) = tokio::join!(
            wallet.resubmit_transactions(&stored[..5], Commitment::Confirmed),
            wallet.resolve_transaction(&stored[5], Commitment::Confirmed),
            sign_payments(&wallet, 1)
        );
        assert!(outcomes.unwrap().iter().all(|outcome| outcome.get_applied().is_some()));
        assert!(matches!(resolution, Ok(Resolution::Executed(_))));
        assert_eq!(new[0].envelope.nonce, 6);
    });
}

#[test]
fn payment_that_is_being_stored_gets_no_noop() {
    static ANSWER_COUNT: AtomicUsize = AtomicUsize::new(0);
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    proxies[0].alter_values("submitAndWait", |_| _ = ANSWER_COUNT.fetch_add(1, Ordering::Relaxed));
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let stored = sign_payments(&wallet, 1).await;
        let submit_late = async {
            while ANSWER_COUNT.load(Ordering::Relaxed) < 2 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            wallet.submit_transactions(&stored, Commitment::Confirmed).await.unwrap()
        };
        let (outcomes, later) =
            tokio::join!(submit_late, wallet.execute_instruction(build_transfer(), Commitment::Confirmed));
        assert!(outcomes[0].get_applied().is_some() && later.unwrap().get_applied().is_some());
    });
}

#[test]
fn wallet_returns_to_the_chain_nonce_after_expiries_and_a_false_nonce() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, Duration::from_millis(500)).await;
        wait_until_expired(&wallet, &sign_payments(&wallet, 3).await[0]).await;
        assert_eq!(sign_payments(&wallet, 1).await[0].envelope.nonce, 0);

        let wallet = open_wallet(&shell, &proxies, Duration::from_millis(500)).await;
        wallet.observe_chain_nonce(1000);
        assert_eq!(
            wallet.execute_instruction(build_transfer(), Commitment::Confirmed).await,
            Ok(Outcome::Expired)
        );
        assert_eq!(sign_payments(&wallet, 1).await[0].envelope.nonce, 0);
    });
}

#[test]
fn no_noop_releases_a_cancelled_payment() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, Duration::from_secs(4)).await;
        let payments = sign_payments(&wallet, 2).await;
        wallet
            .get_client()
            .call(&Submit { transactions: vec![Base64(payments[1].bytes.clone())] })
            .await
            .unwrap();
        let cancellations =
            payments.iter().map(|payment| wallet.cancel_transaction(payment, Commitment::Confirmed));
        let (resolutions, _) = tokio::join!(
            join_all(cancellations),
            wallet.execute_instruction(Instruction::Noop, Commitment::Confirmed)
        );
        assert!(resolutions.iter().all(|resolution| matches!(resolution, Ok(Resolution::Superseded(_)))));
    });
}

#[test]
fn expired_noop_is_signed_again() {
    static IS_SUBMITTED: AtomicBool = AtomicBool::new(false);
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, Duration::from_secs(1)).await;
        let payment = sign_payments(&wallet, 1).await.remove(0);
        wait_until_expired(&wallet, &payment).await;
        proxies[0].set_faults(Faults {
            alteration: Some(("submitAndWait", |_| IS_SUBMITTED.store(true, Ordering::Relaxed))),
            // With an old slot, the first `noop` has expired when it is signed.
            response_alteration: Some(("getSlot", |response| {
                if !IS_SUBMITTED.load(Ordering::Relaxed) {
                    (response["result"]["value"], response["result"]["context"]["slot"]) =
                        (json!(0), json!(0));
                }
            })),
            ..Faults::default()
        });
        let resolution = wallet.cancel_transaction(&payment, Commitment::Confirmed).await.unwrap();
        assert!(matches!(resolution, Resolution::Superseded(_)));
    });
}

#[test]
fn payment_that_is_held_back_keeps_its_nonce() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let payments = sign_payments(&wallet, 2).await;
        let later_submission = wallet.submit_transactions(&payments[1..], Commitment::Confirmed);
        tokio::time::timeout(TEST_TIMEOUT / 2, later_submission).await.ok();
        let outcomes = wallet.submit_transactions(&payments[..1], Commitment::Confirmed).await.unwrap();
        assert!(outcomes[0].get_applied().is_some(), "the outcome is {}", outcomes[0]);
    });
}
