//! Early outcomes and read barriers, for which a gateway needs its sources' receipts and a quorum's roots.

use mesa_client::api::methods::GetSlot;

use super::*;

fn start_network(validator_count: usize) -> PaymentCluster {
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(validator_count) };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    cluster.add_gateway(None).unwrap();
    PaymentCluster::from_stopped(cluster, Vec::new())
}

#[test]
fn outcomes_come_from_the_proofs_of_a_source() {
    let mut network = start_network(1);
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    wait_for_pushed_blocks(&mut network, 0);
    let address = network.cluster.get_gateways()[0].get_rpc_address();
    let (mut sender, mut receiver) = network.runtime.block_on(open_stream(&address)).unwrap();
    sender.set_early_outcomes(true);
    // The gateway's own execution may precede a proof.
    let has_proof = (0..200).any(|sequence| {
        let transaction = sign_payment(&network);
        let outcomes = network.runtime.block_on(async {
            sender.send_transactions(sequence, [&transaction.bytes]).await.unwrap();
            loop {
                match receiver.receive_event().await.unwrap() {
                    StreamEvent::Outcomes(outcomes) => break outcomes,
                    event => assert!(matches!(event, StreamEvent::Finalized(_)), "{event:?}"),
                }
            }
        });
        assert_eq!((outcomes.sequences, outcomes.codes), (vec![sequence], vec![0]));
        network.cluster.wait_until_status(0, |status| status.confirmed_height >= outcomes.height).unwrap();
        fetch_metric(&network, 0, "mesa_gateway_proven_blocks_total") > 0
    });
    assert!(has_proof, "no proof has arrived in time");
}

/// Checks that finalized reads on the gateway reflect those that validator 0 has just answered.
fn assert_reads_are_fresh(network: &PaymentCluster) {
    network.runtime.block_on(async {
        let addresses =
            [network.cluster.get_rpc_address(0), network.cluster.get_gateways()[0].get_rpc_address()];
        let mut heights = Vec::new();
        let [validator, gateway] =
            [Connection::connect(&addresses[0]).await, Connection::connect(&addresses[1]).await]
                .map(Result::unwrap);
        for connection in [&validator, &gateway].repeat(30) {
            heights.push(connection.read(&GetSlot {}, ReadOptions::FINALIZED).await.unwrap().context.height);
        }
        assert!(heights.is_sorted(), "{heights:?}");
    });
}

#[test]
fn finalized_reads_take_a_round_to_a_quorum_or_else_signed_heights() {
    let mut network = start_network(VALIDATOR_COUNT);
    let count_rounds = |network: &_| fetch_metric(network, 0, "mesa_gateway_passed_rounds_total");
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    network.wait_for_blocks(0, 1);
    assert_reads_are_fresh(&network);
    assert!(count_rounds(&network) > 0);

    let addresses = network.cluster.list_rpc_addresses();
    let gateway = &mut network.cluster.get_gateways_mut()[0];
    gateway
        .kill_process()
        .and_then(|()| gateway.set_config_value("validator_addresses", &addresses[..2]))
        .unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    assert_reads_are_fresh(&network);
    assert_eq!(count_rounds(&network), 0);
}
