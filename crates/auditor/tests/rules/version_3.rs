//! What rules version 3 changes.

use mesa_auditor::Auditor;

use crate::support::instructions::*;
use crate::support::*;

const MIN_FEE: u64 = 5;

/// Wallet 1 has `hold_count` holds of 1. Hold `i` is from its account `4 + i % 2` to account `1 + i % 2`, and only hold 0
/// expires, in slot 1000.
fn create_chain(hold_count: u32) -> Chain {
    let mut snapshot = build_snapshot(&[0, 1, 2, 3].map(derive_key), 3, u64::MAX);
    snapshot[196..204].copy_from_slice(&MIN_FEE.to_le_bytes());
    let accounts_offset = 212 + 4 + 4 * 80 + 4;
    for (account, held) in [(4, hold_count.div_ceil(2)), (5, hold_count / 2)] {
        snapshot[accounts_offset + 32 * account + 16..][..4].copy_from_slice(&held.to_le_bytes());
    }
    let encode_hold = |index: u32| {
        encode![
            4 + index % 2,
            1 + index % 2,
            u64::from(index),
            1u64,
            if index == 0 { 1000 } else { u64::MAX }
        ]
    };
    let nonce_offset = 212 + 4 + 80 + 64;
    snapshot[nonce_offset..][..4].copy_from_slice(&hold_count.to_le_bytes());
    let holds_offset = accounts_offset + 12 * 32 + 4 + 3 * 32;
    let holds = encode![hold_count].into_iter().chain((0..hold_count).flat_map(encode_hold));
    snapshot.splice(holds_offset..holds_offset + 4, holds);
    seal_snapshot(&mut snapshot);
    Chain { auditor: Auditor::load_snapshot(&snapshot[..]).unwrap(), version: 3, ..Chain::new() }
}

/// Runs one transaction without the full scan of `Chain::run_block`, and returns its code.
fn run_with_fee(chain: &mut Chain, wallet: u32, instruction: Vec<u8>, fee: u64) -> u16 {
    let entry = chain.sign_draft(&Draft { fee, ..chain.draft_transaction(wallet, instruction) });
    decode_receipts(&chain.auditor.execute_block(&chain.check_entries(&[entry])).unwrap())[0].code
}

/// Returns the code of a hold on the fee account of `wallet`, and rolls its block back.
fn try_hold(chain: &mut Chain, wallet: u32, lifetime: u64, fee: u64) -> u16 {
    let parent_id = chain.auditor.get_head().block_id;
    let code = run_with_fee(chain, wallet, encode_place_hold(3 * wallet, 0, 1, chain.slot + lifetime), fee);
    chain.auditor.rollback_to(&parent_id).unwrap();
    code
}

#[track_caller]
fn assert_fee_units(chain: &mut Chain, lifetime: u64, expected: u64) {
    let fee = expected * MIN_FEE;
    assert_eq!([fee, fee - 1].map(|fee| try_hold(chain, 1, lifetime, fee)), [0, 112]);
}

#[test]
fn hold_fee_grows_with_lifetime_and_with_the_holds_of_the_wallet() {
    let chain = &mut create_chain(262_143);
    assert_eq!(try_hold(chain, 1, 1 << 28, MIN_FEE), 0);
    assert_eq!(run_with_fee(chain, 2, encode_place_hold(7, 1, 1, 5000), MIN_FEE), 0);
    assert_fee_units(chain, 1 << 28, 16_383);
    assert_eq!(try_hold(chain, 2, 1 << 28, MIN_FEE), 0);
    assert_eq!(run_with_fee(chain, 1, encode_place_hold(3, 0, 1, 5000), MIN_FEE), 0);
    assert_eq!(try_hold(chain, 1, 32_767, MIN_FEE), 0);
    assert_fee_units(chain, 32_768, 2);

    let parent_id = chain.auditor.get_head().block_id;
    for (slot, instruction) in
        [(10, encode_void_hold(5, 2, 1)), (10, encode_capture_hold(4, 1, 2, 1)), (1000, encode_noop())]
    {
        chain.slot = slot;
        assert_eq!(run_with_fee(chain, 0, instruction, MIN_FEE), 0);
        assert_fee_units(chain, 1 << 28, 16_383);
        chain.auditor.rollback_to(&parent_id).unwrap();
        assert_fee_units(chain, 1 << 28, 16_384);
    }
    chain.version = 2;
    assert_eq!(try_hold(chain, 1, 1 << 28, MIN_FEE), 0);
}

#[test]
fn version_5_lowers_the_hold_fee_and_charges_it_for_added_slots() {
    let chain = &mut Chain { version: 5, ..create_chain(262_144) };
    assert_fee_units(chain, 1 << 28, 256);
    let extension = encode_extend_hold(4, 1, 0, 0, 1000 + (1 << 27));
    let fees = [128 * MIN_FEE - 1, 128 * MIN_FEE, MIN_FEE];
    assert_eq!(fees.map(|fee| run_with_fee(chain, 1, extension.clone(), fee)), [112, 0, 0]);
}

#[test]
fn new_encodings_are_malformed_in_version_2() {
    let encode_reference =
        |length: u8| [encode![1u8, 4u32, 7u32, 1u64, length], vec![b'x'; length.into()]].concat();
    for (instruction, codes) in [
        (encode_reference(35), [0, 0]),
        (encode_reference(36), [2, 0]),
        (encode_reference(64), [2, 0]),
        (encode_reference(65), [2, 2]),
        (encode_order((1, BUY, 5, 1), FOK), [2, 116]),
        (encode![21u8, 4u32, 7u32, 0u64, 1u64, *b"\x01x"], [2, 121]),
    ] {
        let run = |version| Chain { version, ..Chain::new() }.run_instruction(1, instruction.clone()).code;
        assert_eq!([2, 3].map(run), codes);
    }
    let sponsor = |draft: &mut Draft| (draft.is_sponsored, draft.signers) = (true, vec![(1, 1); 2]);
    let run = |version| Chain { version, ..Chain::new() }.run_adjusted(1, encode_noop(), sponsor).code;
    assert_eq!([2, 3].map(run), [2, 0]);
}
