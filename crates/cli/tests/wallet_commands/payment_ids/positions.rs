//! An id whose record is evicted is not paid again, whatever a node or the record cache says.

use std::path::Path;

use mesa_api::Commitment::{Confirmed, Finalized};
use mesa_api::encoding::Base64;
use mesa_api::{ErrorCode, RpcError};
use mesa_client::{ClientError, ClientOptions, PaymentKey, PaymentOptions, Wallet};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{build_transfer, connect_wallet};
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const LOG_RECORDS: u64 = 32;

/// Replaces each id, and hides the chain values that would reveal that to the client.
pub fn forge_records(page: &mut Value) {
    let mut bytes = serde_json::from_value::<Base64>(page["records"].take()).unwrap().0.to_vec();
    bytes.iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
    (page["records"], page["chainValue"]) = (json!(Base64(bytes.into())), Value::Null);
    page["log"]["end"]["index"] = json!(0);
}

async fn open_worker(shell: &Shell, addresses: &[String], options: PaymentOptions) -> Wallet {
    let mut wallet = connect_wallet(shell, addresses, ClientOptions::default()).await;
    wallet.set_payment_options(PaymentOptions { max_log_records: LOG_RECORDS, ..options });
    wallet
}

/// Pays `key` 1 cent, and returns whether this call has paid it.
async fn pay_key(wallet: &Wallet, key: impl Into<PaymentKey>) -> Result<bool, ClientError> {
    let outcome = wallet.submit_payment(key, build_transfer(1, ""), Finalized).await?;
    assert!(outcome.is_applied());
    Ok(!outcome.is_repeated)
}

/// Pays 100 ids that start with `prefix`, which evicts all earlier records.
async fn evict_records(wallet: &Wallet, prefix: &str) {
    let payments =
        (0..100).map(|index| (PaymentKey::from(&format!("{prefix}{index}")), build_transfer(1, "")));
    let outcomes = wallet.submit_payments(payments.collect(), Confirmed).await.unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.is_applied()));
}

fn with_cache(path: &Path) -> PaymentOptions {
    PaymentOptions { record_cache: Some(path.to_owned()), ..PaymentOptions::default() }
}

#[test]
fn forged_records_and_a_damaged_cache_pay_no_evicted_id_again() {
    let shell = Shell::start(1);
    let honest = [shell.cluster.get_rpc_address(0)];
    let (proxy, cache) = (Proxy::start(&honest[0], None), shell.directory.path().join("records"));
    Runtime::new().unwrap().block_on(async {
        let first = open_worker(&shell, &honest, with_cache(&cache)).await;
        assert_eq!(pay_key(&first, "paid").await, Ok(true));
        first.cancel_payment("cancelled", Confirmed).await.unwrap();
        evict_records(&first, "a").await;

        proxy.alter_values("getPaymentRecords", forge_records);
        let addresses = [proxy.address.clone(), honest[0].clone()];
        let second = open_worker(&shell, &addresses, PaymentOptions::default()).await;
        assert_eq!(pay_key(&second, "paid").await, Ok(false));
        assert!(!proxy.list_parameters("getPaymentRecords").is_empty());
        assert!(
            !second.submit_payment("cancelled", build_transfer(1, ""), Confirmed).await.unwrap().is_applied()
        );

        let mut bytes = std::fs::read(&cache).unwrap();
        bytes[0] ^= 1;
        std::fs::write(&cache, bytes).unwrap();
        assert_eq!(pay_key(&open_worker(&shell, &honest, with_cache(&cache)).await, "paid").await, Ok(false));

        // A record that the node has invented must not pass for a payment.
        proxy.alter_values("getPaymentRecords", |page| {
            forge_records(page);
            let mut bytes = serde_json::from_value::<Base64>(page["records"].take()).unwrap().0.to_vec();
            bytes.iter_mut().zip(PaymentKey::from_name("new").id.0).for_each(|(byte, forged)| *byte = forged);
            page["records"] = json!(Base64(bytes.into()));
        });
        assert_eq!(
            pay_key(&open_worker(&shell, &addresses, PaymentOptions::default()).await, "new").await,
            Ok(true)
        );
    });
    assert_eq!(shell.read_balance("bob", "EUR"), "1000001.02");
}

#[test]
fn missing_history_refuses_only_the_ids_that_need_it() {
    let shell = Shell::start(1);
    let honest = [shell.cluster.get_rpc_address(0)];
    let (proxy, cache) = (Proxy::start(&honest[0], None), shell.directory.path().join("records"));
    let report_pruning = |_: &str, request: &mut Value| {
        (request["method"] == "getPaymentRecords" && request["params"]["firstIndex"] == 0).then(|| {
            json!({"jsonrpc": "2.0", "id": request["id"], "error": RpcError::new(ErrorCode::HistoryUnavailable, "pruned")})
        })
    };
    proxy.set_faults(Faults { intercept_request: Some(report_pruning), ..Faults::default() });
    Runtime::new().unwrap().block_on(async {
        let (first, pruned) =
            (open_worker(&shell, &honest, with_cache(&cache)).await, [proxy.address.clone()]);
        evict_records(&first, "a").await;
        let worker = open_worker(&shell, &pruned, PaymentOptions::default()).await;
        assert!(pay_key(&worker, "new").await.unwrap_err().is_history_gap());
        assert_eq!(pay_key(&worker, "a99").await, Ok(false));

        let generated = worker.generate_payment_key().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        let time_ms = worker.get_client().prove_block_time().await.unwrap();
        let timed = PaymentKey::from_name("timed").with_creation_time(time_ms);
        let future = PaymentKey::from_name("future").with_creation_time(time_ms + 3_600_000);
        assert!(matches!(pay_key(&worker, future).await, Err(ClientError::InvalidInput(_))));
        for key in [generated, timed] {
            assert_eq!(pay_key(&worker, key).await, Ok(true));
        }
        let cached = open_worker(&shell, &pruned, with_cache(&cache)).await;
        assert_eq!([pay_key(&cached, "a0").await, pay_key(&cached, "new").await], [Ok(false), Ok(true)]);
        let options = PaymentOptions { trusts_id_index: true, ..PaymentOptions::default() };
        let trusting = open_worker(&shell, &pruned, options).await;
        assert_eq!(
            [pay_key(&trusting, "a0").await, pay_key(&trusting, "indexed").await],
            [Ok(false), Ok(true)]
        );

        evict_records(&cached, "b").await;
        let restarted = open_worker(&shell, &honest, PaymentOptions::default()).await;
        for key in [generated, timed, "indexed".into()] {
            assert!(restarted.get_payment_status(key, Confirmed).await.unwrap().unwrap().is_applied());
            assert_eq!(pay_key(&restarted, key).await, Ok(false));
        }
    });
    assert_eq!(shell.read_balance("bob", "EUR"), "1000002.04");
}
