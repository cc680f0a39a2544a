//! A wallet without fee funds, whose sponsor signs on another machine.

use mesa_api::encoding::Base64;
use mesa_api::{ErrorCode, ReadOptions};

use super::*;

#[test]
fn customer_of_a_remote_sponsor_resolves_an_expired_draft() {
    let (shell, sponsor) = (Shell::start(1), WalletId(3));
    shell.run_text("transfer --key alice --to bob --amount 999999.99");
    assert_eq!(shell.read_balance("alice", "USD"), "0.00");
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let mut wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        wallet.set_sponsor(sponsor, None).await.unwrap();
        let key = shell.cluster.get_directory().read_wallet("carol").unwrap().key;
        let sign_draft = async |lifetime| {
            let mut draft = wallet.prepare_draft(build_transfer(), lifetime).await.unwrap();
            draft.add_signature(sponsor, &key).unwrap();
            draft.build_transaction().unwrap()
        };
        let (expired, live) =
            (sign_draft(Duration::from_millis(1)).await, sign_draft(10 * TEST_TIMEOUT).await);
        let options = ReadOptions::FINALIZED.with_min_slot(expired.envelope.expiry.get_last_slot());
        wallet.get_client().read(&GetBalance { account: BOB_EUR }, options).await.unwrap();
        let resolve_expired = || wallet.resolve_transaction(&expired, Commitment::Finalized);
        assert!(matches!(resolve_expired().await.unwrap(), Resolution::Expired(_)));
        let error = wallet.cancel_transaction(&live, Commitment::Confirmed).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::FeeUnaffordable));

        proxies[0].alter_values("getAccountProof", |proof| {
            proof["owner"]["record"] = serde_json::json!(Base64(vec![0; 80].into()))
        });
        assert!(matches!(resolve_expired().await, Err(mesa_client::ClientError::InvalidProof(_))));
    });
}
