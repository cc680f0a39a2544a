//! A trade key cannot delay the transactions of its wallet's other nonce sequence.

use mesa_mempool::{Outbox, PendingTransaction, SenderState};
use mesa_types::sequence::TRADE_NONCE_RULES_VERSION;
use mesa_types::transaction::Authorization;
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

const WALLET: u32 = 1;
const TRADE_KEY: PublicKey = PublicKey([7; 32]);
const GRANT: Instruction = Instruction::GrantTradeKey { key: TRADE_KEY };
const REVOCATION: Instruction = Instruction::RevokeTradeKey { key: TRADE_KEY };

fn sign_as_owner(nonce: u64, instruction: Instruction) -> PendingTransaction {
    let body = TransactionBody::new(build_body(WALLET, nonce).envelope, ShortList::default(), instruction);
    sign_body(&body, Signature::ZERO)
}

fn build_trade(nonce: u64) -> PendingTransaction {
    let (body, authorization) =
        (build_body(WALLET, nonce), Authorization { public_key: TRADE_KEY, signature: Signature::ZERO });
    let (id, bytes) = body.encode_signed(&ChainId::ZERO, |_, _| authorization);
    PendingTransaction { id, summary: TransactionSummary::peek(&bytes).unwrap(), bytes: bytes.into() }
}

/// Returns a network in which the wallet has a trade key, and its next wallet nonce is 1.
fn build_network(is_granted: bool) -> Network {
    let mut network = Network::new(4, TRADE_NONCE_RULES_VERSION);
    let instruction = if is_granted { GRANT } else { Instruction::SetTradeKey { key: TRADE_KEY } };
    network.submit_transaction(0, sign_as_owner(0, instruction)).unwrap();
    network.run_slots(8);
    assert_eq!(network.ledger.wallets[WALLET as usize].trade_key, TRADE_KEY);
    network
}

fn get_nonce(network: &Network, is_trade: bool) -> u64 {
    network.ledger.get_nonce(SequenceId::new_permanent(WalletId(WALLET), is_trade))
}

#[test]
fn revocation_overtakes_a_backlog_on_any_validators_with_or_without_fee_funds() {
    for origins in [&[0][..], &[1], &[0, 1, 2, 3]] {
        for (is_granted, fee_funds) in [(false, u64::MAX), (false, 40), (true, u64::MAX), (true, 40)] {
            let mut network = build_network(is_granted);
            network.ledger.fee_funds[WALLET as usize] = fee_funds;
            let nonces = get_nonce(&network, is_granted)..get_nonce(&network, is_granted) + 20_000;
            for origin in origins {
                nonces
                    .clone()
                    .for_each(|nonce| network.submit_transaction(*origin, build_trade(nonce)).unwrap());
            }
            network.run_slots(8);
            network
                .submit_transaction(0, sign_as_owner(get_nonce(&network, !is_granted), REVOCATION))
                .unwrap();
            network.run_slots(6);
            assert_eq!(network.ledger.wallets[WALLET as usize].trade_key, PublicKey::ZERO);
            assert!((nonces.start + 1..nonces.end).contains(&get_nonce(&network, is_granted)));
            assert_eq!(network.ledger.count_entries(Code::UnauthorizedKey), 0);
            assert_eq!([0, 1, 2, 3].map(|origin| network.get_occupancy(origin)), [0; 4]);
        }
    }
}

#[test]
fn both_sequences_advance_and_a_gap_in_one_does_not_block_the_other() {
    let mut network = build_network(true);
    (1..100)
        .for_each(|offset| network.submit_transaction(0, build_trade(FIRST_TRADE_NONCE + offset)).unwrap());
    assert_eq!(network.submit_nonces(0, WALLET, 1..50), 49);
    network.run_slots(12);
    assert_eq!([false, true].map(|is_trade| get_nonce(&network, is_trade)), [50, FIRST_TRADE_NONCE]);
    let status = network.mempools[0].get_outbox().lock().find_pending(&build_trade(FIRST_TRADE_NONCE + 9).id);
    assert_eq!(status.unwrap().missing_nonce, Some(FIRST_TRADE_NONCE));
    network.submit_transaction(0, build_trade(FIRST_TRADE_NONCE)).unwrap();
    network.run_slots(2);
    network.abandon_window();
    network.run_slots(12);
    assert_eq!(get_nonce(&network, true), FIRST_TRADE_NONCE + 100);
    assert_eq!(network.ledger.codes, [Code::Applied; 150]);
}

#[test]
fn leaders_pack_no_key_in_the_sequence_of_the_other() {
    for is_granted in [false, true] {
        let mut network = build_network(is_granted);
        network.submit_transaction(0, build_trade(get_nonce(&network, !is_granted))).unwrap();
        network.submit_transaction(1, sign_as_owner(FIRST_TRADE_NONCE, Instruction::Noop)).unwrap();
        if is_granted {
            network.submit_transaction(2, sign_as_owner(FIRST_TRADE_NONCE, REVOCATION)).unwrap();
        }
        network.run_slots(12);
        assert_eq!(network.ledger.codes, [Code::Applied]);
        assert_eq!([0, 1, 2].map(|origin| network.get_occupancy(origin)), [0; 3]);
    }
}

#[test]
fn grant_of_a_shared_key_frees_the_wallet_nonces_that_it_held() {
    let mut network = build_network(false);
    network.submit_transaction(0, build_trade(3)).unwrap();
    network.submit_transaction(0, sign_as_owner(1, GRANT)).unwrap();
    network.run_slots(8);
    assert_eq!(network.take_dropped_keys(0), [(WALLET, 3)]);
}

#[test]
fn trade_key_cannot_reserve_the_capacity_or_the_funds_that_a_revocation_needs() {
    for (trade_nonce, owner_nonce) in [(0, FIRST_TRADE_NONCE), (FIRST_TRADE_NONCE, 0)] {
        for fee_funds in [100, u64::MAX] {
            let (mut outbox, sender) = (Outbox::new(1_024), SenderState { nonce: trade_nonce, fee_funds });
            let count = (trade_nonce..)
                .take_while(|nonce| outbox.insert(build_trade(*nonce), sender).is_ok())
                .count();
            assert_eq!(count as u64, fee_funds.min(512));
            outbox
                .insert(sign_as_owner(owner_nonce, REVOCATION), SenderState { nonce: owner_nonce, fee_funds })
                .unwrap();
        }
    }
}

#[test]
fn leaders_pack_no_trade_nonce_before_version_5() {
    let mut network = Network::new(4, TRADE_NONCE_RULES_VERSION - 1);
    network.submit_transaction(0, sign_as_owner(FIRST_TRADE_NONCE, Instruction::Noop)).unwrap();
    network.run_slots(12);
    assert_eq!(network.ledger.codes, []);
    assert_eq!(network.get_occupancy(0), 0);
}
