//! A `TransactionTracker` keeps true states through errors and cancellations.

use mesa_client::{ClientError, Outcome, TransactionState, TransactionTracker};

use super::*;

fn list_state_names(tracker: &TransactionTracker<'_>) -> Vec<&'static str> {
    let get_name = |state: &TransactionState| match state {
        TransactionState::Signed => "signed",
        TransactionState::Pending => "pending",
        TransactionState::Reported(Outcome::Executed(record))
            if record.commitment == Commitment::Finalized =>
        {
            "finalized"
        }
        TransactionState::Reported(Outcome::Executed(_)) => "confirmed",
        TransactionState::Reported(_) => "unexecuted",
        TransactionState::Proven(resolution) if resolution.is_applied() => "proven applied",
        TransactionState::Proven(_) => "proven unapplied",
    };
    tracker.get_states().iter().map(get_name).collect()
}

#[test]
fn tracker_continues_after_a_cancelled_submission() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let payments = wallet.sign_instructions(vec![build_transfer(); 3]).await.unwrap();
        let mut tracker = wallet.track_transactions(&payments[..], false);
        tracker.look_up_outcomes().await.unwrap();
        assert_eq!(list_state_names(&tracker), ["signed"; 3]);
        proxies[0].set_faults(Faults { dropped_method: Some("submitAndWait"), ..Faults::default() });
        let submission = tracker.wait_for_outcomes(Commitment::Confirmed);
        tokio::time::timeout(Duration::from_millis(100), submission).await.unwrap_err();
        assert_eq!(list_state_names(&tracker), ["pending"; 3]);

        shell.run_text("wallet skip-nonce --key alice");
        proxies[0].set_faults(Faults::default());
        for commitment in [Commitment::Confirmed, Commitment::Finalized] {
            tracker.wait_for_outcomes(commitment).await.unwrap();
        }
        let mut observer = wallet.get_client().track_transactions(&payments[..], true);
        observer.look_up_outcomes().await.unwrap();
        assert!(matches!(
            observer.cancel_transactions(Commitment::Confirmed).await,
            Err(ClientError::InvalidInput(_))
        ));
        for mut tracker in [tracker, observer] {
            assert_eq!(list_state_names(&tracker), ["unexecuted", "finalized", "finalized"]);
            tracker.prove_outcomes().await.unwrap();
            assert_eq!(list_state_names(&tracker), ["proven unapplied", "proven applied", "proven applied"]);
        }
    });
}

#[test]
fn tracker_keeps_known_outcomes_and_resolves_the_rest_in_a_task() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        // The second payment never gets an outcome.
        proxies[0].alter_values("submitAndWait", |results| {
            let result = results.as_array_mut().unwrap().last_mut().unwrap();
            *result = serde_json::json!({ "id": result["id"], "status": "unknown" });
        });
        let payments = wallet.sign_instructions(vec![build_transfer(); 2]).await.unwrap();
        let (stop_sender, stop_signal) = tokio::sync::oneshot::channel::<()>();
        let task = tokio::spawn(async move {
            let mut tracker = wallet.track_transactions(payments, false);
            tokio::select! {
                result = tracker.wait_for_outcomes(Commitment::Finalized) => panic!("result is {result:?}"),
                _ = stop_signal => assert_eq!(list_state_names(&tracker), ["finalized", "pending"]),
            }
            tracker.prove_outcomes().await.unwrap();
            assert_eq!(list_state_names(&tracker), ["proven applied", "pending"]);
            assert_eq!(tracker.resolve_transactions(Commitment::Finalized).await.unwrap().len(), 2);
            tracker.look_up_outcomes().await.unwrap();
            assert_eq!(list_state_names(&tracker), ["proven applied"; 2]);
        });
        let has_one_payment = |params: &serde_json::Value| params["transactions"][1].is_null();
        while !proxies[0].list_parameters("submitAndWait").iter().any(has_one_payment) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        drop(stop_sender);
        task.await.unwrap();
    });
}
