//! A wallet without fee funds, whose sponsor signs on another machine.

use mesa_api::{ErrorCode, ReadOptions};

use super::*;

/// Only a `noop` proves the end of an expired transaction, and it omits a sponsor without a key.
#[test]
#[should_panic(expected = "the customer cannot pay for the noop")]
fn known_issue_customer_of_a_remote_sponsor_cannot_resolve_an_expired_draft() {
    let (shell, sponsor) = (Shell::start(1), WalletId(3));
    shell.run_text("transfer --key alice --to bob --amount 999999.99");
    assert_eq!(shell.read_balance("alice", "USD"), "0.00");
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let mut wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        wallet.set_sponsor(sponsor, None).await.unwrap();
        let mut draft = wallet.prepare_draft(build_transfer(), Duration::from_millis(1)).await.unwrap();
        draft
            .add_signature(sponsor, &shell.cluster.get_directory().read_wallet("carol").unwrap().key)
            .unwrap();
        let transaction = draft.build_transaction().unwrap();
        let options = ReadOptions::FINALIZED.with_min_slot(transaction.envelope.expiry_slot);
        wallet.get_client().read(&GetBalance { account: BOB_EUR }, options).await.unwrap();
        let result = wallet.resolve_transaction(&transaction, Commitment::Confirmed).await;
        let code = result.as_ref().err().and_then(|error| error.get_code());
        assert_ne!(code, Some(ErrorCode::FeeUnaffordable), "the customer cannot pay for the noop");
        result.unwrap();
    });
}
