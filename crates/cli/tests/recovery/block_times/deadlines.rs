//! Nothing is captured, filled or executed after a deadline that passes in an outage.

use std::time::{Duration, SystemTime};

use mesa_client::Connection;
use mesa_client::api::encoding::Base64;
use mesa_client::api::methods::{Submit, SubmitAndWait};
use mesa_client::api::{Commitment, EventInfo, Receipt, TransactionStatus};
use mesa_testnet::{InitialState, LocalCluster, StateLayout, TestNetwork, derive_wallet_key};
use mesa_types::temporary_sequence::TemporarySequenceId;
use mesa_types::*;

use crate::support::*;

/// It covers the confirmation of the first transactions on a loaded machine.
const LIFETIME: Duration = Duration::from_secs(8);
/// Validators accept a block whose time is behind by up to 2 s.
const TOLERANCE: Duration = Duration::from_millis(2_500);

fn read_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

async fn execute_transactions(connection: &Connection, transactions: &[Base64]) -> Vec<TransactionStatus> {
    let (transactions, commitment) = (transactions.to_vec(), Commitment::Confirmed);
    let response =
        connection.call(&SubmitAndWait { transactions, commitment, timeout_ms: Some(60_000) }).await;
    response.unwrap().value.into_iter().map(|result| result.status).collect()
}

fn get_receipt(status: &TransactionStatus) -> &Receipt {
    let TransactionStatus::Executed(record) = status else { panic!("{status:?} is not an execution") };
    &record.receipt
}

fn count_fills(status: &TransactionStatus) -> usize {
    assert_eq!(get_receipt(status).code, Code::Applied);
    get_receipt(status).events.iter().filter(|event| matches!(event, EventInfo::Fill { .. })).count()
}

#[test]
fn deadlines_that_pass_in_an_outage_end_holds_orders_and_transactions() {
    let (layout, runtime) = (StateLayout::new(16, 64).unwrap(), tokio::runtime::Runtime::new().unwrap());
    let network = TestNetwork {
        state: InitialState::Trace(layout),
        tuning: build_tuning(),
        ..TestNetwork::new_local(VALIDATOR_COUNT)
    };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    make_node_public(&cluster.get_directory().get_config_path(0));
    cluster.start_stopped().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.wait_until_status(0, |status| status.confirmed_height > 0).unwrap();
    let chain_id = cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let connection = runtime.block_on(Connection::connect(&cluster.get_rpc_address(0))).unwrap();
    let connection = connection.with_timeout(Duration::from_secs(90));

    let deadline_ms = read_time_ms() + LIFETIME.as_millis() as u64;
    let sign_edited = |wallet: u32, nonce, instruction, edit_body: &dyn Fn(&mut TransactionBody)| {
        let (wallet, expiry) = (WalletId(wallet), Slot(u64::MAX).into());
        let envelope =
            Envelope { wallet, nonce, expiry, fee: 1_000, fee_account: layout.get_fee_account(wallet) };
        let mut body = TransactionBody::new(envelope, ShortList::default(), instruction);
        edit_body(&mut body);
        Base64(
            body.encode_signed(&chain_id, |_, id| derive_wallet_key(wallet).authorize_transaction(id))
                .1
                .into(),
        )
    };
    let sign_instruction = |wallet, nonce, instruction| sign_edited(wallet, nonce, instruction, &|_| {});
    let sign_temporary = |nonce| {
        let sequence = Some(TemporarySequenceId { number: 1, deadline_ms });
        sign_edited(12, nonce, Instruction::Noop, &|body| body.set_deadline(u64::MAX).sequence = sequence)
    };
    let build_order = |market, side, quantity, time_in_force| Instruction::PlaceOrder {
        market: MarketId(market),
        quote: Quote { client_order_id: 1, side, price: 1_000, quantity },
        time_in_force,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    };
    let [from, to] = [10, 11].map(|wallet| layout.get_fee_account(WalletId(wallet)));
    let (reference, quote) =
        (Reference::default, Quote { client_order_id: 1, side: Side::Sell, price: 1_000, quantity: 9 });
    let (time_in_force, self_trade) = (TimeInForce::Gtc, SelfTrade::CancelResting);
    // A capture of a part, and a taker in each market.
    let sign_uses = |round: u64| {
        let capture =
            Instruction::CaptureHoldPart { from, to, hold_id: 0, amount: 1, reference: reference() };
        let sign_taker =
            |market| sign_instruction(2 + market, round, build_order(market, Side::Buy, 1, TimeInForce::Ioc));
        vec![sign_instruction(11, round, capture), sign_taker(0), sign_taker(1), sign_temporary(round)]
    };

    let leg = Leg { from, to, amount: 9 };
    let placements = [
        sign_instruction(10, 0, Instruction::PlaceTimedHold { leg, deadline_ms, reference: reference() }),
        sign_instruction(
            0,
            0,
            Instruction::PlaceTimedOrder {
                market: MarketId(0),
                quote,
                time_in_force,
                self_trade,
                deadline_ms,
            },
        ),
        sign_instruction(1, 0, build_order(1, Side::Sell, 9, time_in_force)),
        sign_instruction(1, 1, Instruction::ScheduleTimedCancel { market: MarketId(1), deadline_ms }),
    ];
    let placed = runtime.block_on(execute_transactions(&connection, &placements));
    assert!(placed.iter().all(|status| get_receipt(status).code == Code::Applied), "{placed:?}");
    let early = runtime.block_on(execute_transactions(&connection, &sign_uses(0)));
    assert_eq!(Vec::from_iter(early.iter().map(count_fills)), [0, 1, 1, 0]);

    (2..VALIDATOR_COUNT).for_each(|index| cluster.pause_validator(index).unwrap());
    std::thread::sleep(Duration::from_millis(deadline_ms.saturating_sub(read_time_ms())) + TOLERANCE);
    let mut transactions = sign_uses(1);
    transactions.push(sign_edited(13, 0, Instruction::Noop, &|body| _ = body.set_deadline(deadline_ms)));
    transactions.push(sign_edited(14, 0, Instruction::Noop, &|body| _ = body.set_deadline(u64::MAX)));
    // No confirmed block has reached the deadline, so all of them wait for the first block after the outage.
    let waiting =
        runtime.block_on(connection.call(&Submit { transactions: transactions.clone() })).unwrap().value;
    assert!(
        waiting.iter().all(|result| matches!(result.status, TransactionStatus::Pending { .. })),
        "{waiting:?}"
    );
    (2..VALIDATOR_COUNT).for_each(|index| cluster.resume_validator(index).unwrap());

    let late = runtime.block_on(execute_transactions(&connection, &transactions));
    assert!([Code::HoldExpired, Code::UnknownHold].contains(&get_receipt(&late[0]).code), "{:?}", late[0]);
    assert_eq!([1, 2, 5].map(|index| count_fills(&late[index])), [0; 3]);
    assert_eq!(late[3..5], [TransactionStatus::Expired, TransactionStatus::Expired]);
    // The sequence's record is gone, and a retry still gets its receipt.
    let retried = runtime.block_on(execute_transactions(&connection, &[sign_temporary(0)]));
    assert_eq!(get_receipt(&retried[0]), get_receipt(&early[3]));
    cluster.wait_until_status(0, |status| status.node.pending_transaction_count == 0).unwrap();
}
