//! A slow signer expires no payment, and a failing one leaves no gap.

use std::sync::Mutex;
use std::task::Poll;

use futures_util::future::{BoxFuture, join_all};
use mesa_client::{ClientError, Signer, SigningMessage};
use mesa_crypto::SigningKey;
use mesa_types::{MarketId, PublicKey, Signature};

use super::*;

struct TestSigner {
    key: SigningKey,
    delay_per_message: Duration,
    batch_sizes: Mutex<Vec<usize>>,
    alter_signatures: Mutex<fn(&mut Vec<Signature>)>,
}

impl Signer for TestSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [SigningMessage],
    ) -> BoxFuture<'a, Result<Vec<Signature>, ClientError>> {
        Box::pin(async {
            self.batch_sizes.lock().unwrap().push(messages.len());
            tokio::time::sleep(self.delay_per_message * messages.len() as u32).await;
            let mut signatures = self.key.sign_messages(messages).await?;
            self.alter_signatures.lock().unwrap()(&mut signatures);
            Ok(signatures)
        })
    }
}

async fn open_slow_wallet(shell: &Shell, transaction_lifetime: Duration) -> (Wallet, Arc<TestSigner>) {
    let options = ClientOptions { transaction_lifetime, ..ClientOptions::default() };
    let client = Client::connect(&shell.cluster.list_rpc_addresses(), options).await.unwrap();
    let signer = Arc::new(TestSigner {
        key: shell.cluster.get_directory().read_wallet("alice").unwrap().key,
        delay_per_message: Duration::from_millis(20),
        batch_sizes: Mutex::default(),
        alter_signatures: Mutex::new(|_| {}),
    });
    (Wallet::open(client, WalletId(1), signer.clone()).await.unwrap(), signer)
}

#[test]
fn slow_signer_signs_concurrent_payments_together_and_expires_none() {
    let shell = Shell::start(1);
    run_test(async {
        let (wallet, signer) = open_slow_wallet(&shell, Duration::from_secs(3)).await;
        let payments = (0..300).map(|_| wallet.execute_instruction(build_transfer(), Commitment::Confirmed));
        for outcome in join_all(payments).await {
            assert!(outcome.as_ref().unwrap().get_applied().is_some(), "{outcome:?}");
        }
        let batch_sizes = signer.batch_sizes.lock().unwrap();
        assert!(batch_sizes.len() < 10, "{batch_sizes:?}");
    });
    assert_eq!(
        shell.run_json("transfer --key alice --to bob --amount 1 --asset EUR")["record"]["nonce"],
        300
    );
    assert_eq!(shell.read_balance("bob", "EUR"), "1000004.00");
}

#[test]
fn failed_or_cancelled_signing_frees_its_nonces() {
    let shell = Shell::start(1);
    run_test(async {
        let (wallet, signer) = open_slow_wallet(&shell, Duration::from_secs(3)).await;
        let sign_payments = |count| wallet.sign_instructions(vec![build_transfer(); count]);
        *signer.alter_signatures.lock().unwrap() = |signatures| signatures.truncate(1);
        assert!(
            sign_payments(2).await.unwrap_err().to_string().contains("returned 1 signatures, expected 2")
        );
        *signer.alter_signatures.lock().unwrap() = |signatures| signatures[1] = signatures[0];
        assert!(sign_payments(2).await.unwrap_err().to_string().contains("signature 1 is not valid"));
        *signer.alter_signatures.lock().unwrap() = |_| {};
        let cancelled = tokio::time::timeout(Duration::from_millis(100), sign_payments(1_000));
        let (cancelled, later) = tokio::join!(biased; cancelled, sign_payments(1));
        assert_eq!((cancelled.is_err(), later.unwrap()[0].envelope.nonce), (true, 0));
    });
}

#[test]
fn caller_that_is_cancelled_in_a_shared_batch_frees_its_nonce() {
    let shell = Shell::start(1);
    run_test(async {
        let (wallet, signer) = open_slow_wallet(&shell, Duration::from_secs(3)).await;
        let sign_payment = || wallet.sign_instructions([build_transfer()]);
        // The second call signs for the later ones, and `join!` polls these directly after it.
        let cancel_call = async || {
            let shared_batch = std::future::poll_fn(|_| match signer.batch_sizes.lock().unwrap().last() {
                Some(4) => Poll::Ready(()),
                _ => Poll::Pending,
            });
            tokio::select! {
                result = sign_payment() => panic!("a later call returned {result:?}, expected a shared batch"),
                () = shared_batch => {}
            }
        };
        let (first, second, (), fourth, ()) = tokio::join!(biased; sign_payment(), sign_payment(), cancel_call(), sign_payment(), cancel_call());
        let nonces =
            [first, second, fourth, sign_payment().await].map(|result| result.unwrap()[0].envelope.nonce);
        assert_eq!(nonces, [0, 1, 2, 3]);
    });
}

#[test]
fn slow_signer_signs_an_instruction_with_a_near_deadline_once() {
    let shell = Shell::start(1);
    // A batch takes 2.1 s, which is just over a quarter of the lifetime.
    let count_signer_calls = async |deadline_delay, is_timed| {
        let (wallet, signer) = open_slow_wallet(&shell, Duration::from_secs(8)).await;
        let client = wallet.get_client();
        let expiry = match is_timed {
            true => {
                mesa_types::Expiry::Deadline(client.estimate_deadline_after(deadline_delay).await.unwrap())
            }
            false => mesa_types::Expiry::Slot(client.estimate_slot_after(deadline_delay).await.unwrap()),
        };
        let mut instructions = vec![build_transfer(); 104];
        instructions.push(mesa_client::build_scheduled_cancel(MarketId(0), expiry));
        wallet.sign_instructions(instructions).await.unwrap();
        signer.batch_sizes.lock().unwrap().len()
    };
    run_test(async {
        for is_timed in [false, true] {
            let (near_count, distant_count) = tokio::join!(
                count_signer_calls(Duration::from_secs(4), is_timed),
                count_signer_calls(Duration::from_secs(3600), is_timed)
            );
            assert_eq!((near_count, distant_count > 1), (1, true), "is_timed: {is_timed}");
        }
    });
}
