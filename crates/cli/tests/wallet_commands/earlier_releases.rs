//! What a client of release `772eec4` can verify.

use mesa_api::ReadOptions;
use mesa_api::methods::GetAccountProof;
use mesa_client::{Client, ClientOptions, verify_account_proof};
use mesa_types::AccountId;

use crate::shell::Shell;

/// That release checks every proof against the genesis validators, whose signatures a later set cannot supply.
#[test]
#[should_panic(expected = "the genesis validators do not verify the proof")]
fn known_issue_a_client_without_validator_sets_fails_after_a_change() {
    let shell = Shell::start(1);
    shell.run_text("admin propose-change change.json --delay 1s --min-fee 5");
    shell.run_text(
        "admin approve-change change.json approval.json --validator-key mesa-data/validator-0/key.json",
    );
    shell.run_text("admin submit-approvals approval.json --key carol");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::connect(&shell.cluster.list_rpc_addresses(), ClientOptions::default()).await.unwrap();
        let start_slot = client.refresh_sets().await.unwrap().get_set().start_slot;
        let (account, options) = (AccountId(0), ReadOptions::CONFIRMED);
        while client.get_verified_balance(account, options).await.unwrap().context.slot < start_slot {}
        let proof = client.read(&GetAccountProof { account }, options).await.unwrap().value;
        let result = verify_account_proof(client.get_committee(), account, &proof, options);
        assert!(result.is_ok(), "the genesis validators do not verify the proof");
    });
}
