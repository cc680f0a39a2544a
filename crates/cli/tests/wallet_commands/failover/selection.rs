//! The client and the forwarder use the nearest validators, and leave a silent site without losing a payment.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::poll_immediate;
use mesa_api::ReadOptions;
use mesa_client::{ForwarderEvent, ForwarderOptions, Outcome, StreamEnding, start_forwarder};

use super::*;
use crate::proxy::Alteration;

const NEAR_SITE: std::ops::Range<usize> = 2..5;

/// The list starts with the distant site.
fn start_sites(shell: &Shell) -> [Proxy; 5] {
    let proxies = start_proxies(shell);
    for proxy in &proxies[..NEAR_SITE.start] {
        proxy.set_faults(Faults { delay: Duration::from_millis(100), ..Faults::default() });
    }
    proxies
}

fn freeze_proxies(proxies: &[Proxy]) {
    proxies.iter().for_each(|proxy| proxy.set_faults(Faults { is_frozen: true, ..Faults::default() }));
}

#[test]
fn busy_wallet_moves_to_the_near_site_and_leaves_it_when_silent() {
    let shell = Shell::start(1);
    let proxies = start_sites(&shell);
    run_test(async {
        let (wallet, mut payment_count) = (open_wallet(&shell, &proxies, TEST_TIMEOUT).await, 0);
        let client = wallet.get_client();
        let is_near = || proxies[NEAR_SITE].iter().any(|proxy| proxy.address == client.get_active_address());
        let mut send_payments = async || {
            let payments =
                (0..4).map(|_| wallet.execute_instruction(build_transfer(), Commitment::Confirmed));
            for outcome in futures_util::future::join_all(payments).await {
                assert!(outcome.unwrap().get_applied().is_some());
                payment_count += 1;
            }
            let account =
                client.read(&GetBalance { account: BOB_EUR }, ReadOptions::CONFIRMED).await.unwrap();
            assert_eq!(account.value.balance, 100_000_000 + payment_count);
        };
        while !is_near() {
            send_payments().await;
        }
        freeze_proxies(&proxies[NEAR_SITE]);
        send_payments().await;
        assert!(!is_near());
        let count_near_submissions = || {
            proxies[NEAR_SITE].iter().map(|proxy| proxy.list_parameters("submitAndWait").len()).sum::<usize>()
        };
        // A silent validator is avoided once it is later than the distant site.
        tokio::time::sleep(Duration::from_secs(2)).await;
        let expected_count = count_near_submissions();
        send_payments().await;
        assert_eq!(count_near_submissions(), expected_count);
    });
}

#[test]
fn forwarder_ends_each_payment_once_and_in_order_when_the_near_site_is_silent() {
    const PAYMENT_COUNT: usize = 500;
    let shell = Shell::start(1);
    let proxies = start_sites(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let payments = wallet.sign_instructions(vec![build_transfer(); PAYMENT_COUNT]).await.unwrap();
        let addresses = proxies.each_ref().map(|proxy| &proxy.address);
        let (forwarder, mut events) = start_forwarder(
            &addresses,
            wallet.get_client().get_genesis().chain_id,
            ForwarderOptions::default(),
        )
        .unwrap();
        for (tag, payment) in (0..).zip(payments) {
            if tag == PAYMENT_COUNT as u64 / 2 {
                let faults = Faults {
                    is_frozen: true,
                    dropped_method: Some("streamTransactions"),
                    ..Faults::default()
                };
                proxies[NEAR_SITE].iter().for_each(|proxy| proxy.set_faults(faults));
            }
            forwarder.submit_transaction(tag, payment.bytes).unwrap();
            tokio::time::sleep(Duration::from_millis(4)).await;
        }
        let mut endings = std::collections::BTreeMap::new();
        while endings.len() < PAYMENT_COUNT {
            for event in events.receive_events().await {
                match event {
                    ForwarderEvent::Ended {
                        tag,
                        endpoint,
                        height,
                        ending: StreamEnding::Executed { code: 0, entry_index, .. },
                        ..
                    } => assert_eq!(endings.insert(tag, (height, entry_index, endpoint)), None),
                    ForwarderEvent::Ended { .. }
                    | ForwarderEvent::Refused { .. }
                    | ForwarderEvent::TimedOut { .. } => {
                        panic!("event is {event:?}, expected an applied payment")
                    }
                    _ => {}
                }
            }
        }
        assert!(endings.values().is_sorted());
        let is_near = Vec::from_iter(endings.values().map(|(.., endpoint)| NEAR_SITE.contains(endpoint)));
        let (before, after) = is_near.split_at(PAYMENT_COUNT / 2);
        assert!(before.contains(&true) && !after.contains(&true));
    });
}

/// A submission that is hedged to the frozen validator must wait for its expiry, because that validator may hold it. So
/// the test polls the submission again only once the first validator's refusal has arrived, however long that takes.
#[test]
fn refusal_does_not_wait_for_a_frozen_second_validator() {
    static IS_REFUSAL_RELAYED: AtomicBool = AtomicBool::new(false);
    let shell = Shell::start(1);
    let proxies: [_; 2] = start_proxies(&shell);
    shell.run_text("transfer --key alice --to bob --amount 999999.99");
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let client = wallet.get_client();
        // The first refusal opens the second connection, whose requests do not time out.
        for is_frozen in [false, true] {
            let transactions = wallet.sign_instructions([build_transfer()]).await.unwrap();
            let first_index = usize::from(proxies[1].address == client.get_active_address());
            let (first, second) = (&proxies[first_index], &proxies[1 - first_index]);
            let record_refusal: Alteration = |_| IS_REFUSAL_RELAYED.store(true, Ordering::SeqCst);
            let response_alteration = Some(("submitAndWait", record_refusal));
            first.set_faults(Faults { response_alteration, ..Faults::default() });
            second.set_faults(Faults { is_frozen: true, ..Faults::default() });
            let mut submission = pin!(wallet.submit_transactions(&transactions, Commitment::Confirmed));
            assert!(poll_immediate(&mut submission).await.is_none());
            while !IS_REFUSAL_RELAYED.swap(false, Ordering::SeqCst) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            // This response follows the refusal on the same socket.
            client.call(&GetBalance { account: BOB_EUR }).await.unwrap();
            second.set_faults(Faults { is_frozen, ..Faults::default() });
            let outcomes = submission.await;
            assert!(matches!(outcomes.as_deref(), Ok([Outcome::Refused(_)])), "{outcomes:?}");
        }
    });
}
