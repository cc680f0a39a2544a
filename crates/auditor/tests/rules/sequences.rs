//! Temporary sequences.

use mesa_auditor::Table;

use crate::support::instructions::*;
use crate::support::version_7::*;
use crate::support::*;

const DEADLINE_MS: u64 = START_TIME_MS + 120_000;

fn draft_noop(chain: &Chain, number: u64, deadline_ms: u64, nonce: u64) -> Draft {
    let envelope = Envelope::create_empty().with_sequence(number, deadline_ms);
    Draft { nonce, ..chain.draft_enveloped(1, encode_noop(), envelope) }
}

#[test]
fn sequence_has_its_own_nonces_until_its_deadline() {
    let mut chain = Chain::with_version_7();
    for (number, deadline_ms, nonce, code) in [
        (1, START_TIME_MS, 0, 4),
        (1, DEADLINE_MS + 1, 1, 8),
        (1, DEADLINE_MS + 1, 0, 9),
        (1, DEADLINE_MS, 0, 0),
        (1, DEADLINE_MS, 0, 8),
        (1, DEADLINE_MS, 1, 0),
        (1, DEADLINE_MS - 1, 0, 0),
        (2, DEADLINE_MS, 1 << 52, 8),
    ] {
        assert_eq!(chain.run_draft(&draft_noop(&chain, number, deadline_ms, nonce)).code, code);
    }
    let name = hash_short(&[b"mesa-sequence", &derive_key(1), &encode![1u64, DEADLINE_MS]]);
    let record = [&encode![1u32], &name[..16], &DEADLINE_MS.to_le_bytes()[..6], &[2, 0, 0, 0, 0, 0]].concat();
    assert_eq!(
        (chain.auditor.get_record(Table::TemporarySequences, 0), chain.auditor.get_nonce(1)),
        (Some(record), Some(0))
    );
    chain.time_ms = DEADLINE_MS - 1;
    chain.run_entries(&[]);
    assert_eq!(chain.auditor.get_record(Table::TemporarySequences, 1).unwrap(), ZERO);
    assert_eq!(
        chain.auditor.find_temporary_sequence(1, *name.first_chunk().unwrap()).unwrap().get_nonce(),
        2
    );
    assert_eq!(chain.run_draft(&draft_noop(&chain, 3, DEADLINE_MS + 5, 0)).code, 0);
    assert_eq!(chain.auditor.get_table_length(Table::TemporarySequences), 2);
    chain.time_ms = (1 << 48) - 1;
    assert_eq!(chain.run_draft(&draft_noop(&chain, 4, 1 << 48, 0)).code, 9);
    assert_eq!(*chain.auditor.get_table_bytes(Table::TemporarySequences), [0; 64]);
}

#[test]
fn only_a_granted_trade_key_trades_in_a_sequence() {
    let mut chain = Chain::with_version_7();
    let run_trade = |chain: &mut Chain, nonce, fee, adjust: fn(&mut Draft)| {
        let mut draft = Draft { signers: vec![(1, 9)], fee, ..draft_noop(chain, 1, DEADLINE_MS, nonce) };
        adjust(&mut draft);
        chain.run_draft(&draft).code
    };
    chain.apply_instruction(1, encode_set_trade_key(derive_key(9)));
    assert_eq!(run_trade(&mut chain, 0, 2, |_| ()), 7);
    chain.apply_instruction(1, encode_grant_trade_key(derive_key(9)));
    assert_eq!([1, 3, 2].map(|fee| run_trade(&mut chain, 0, fee, |_| ())), [5, 7, 0]);
    let adjustments: [fn(&mut Draft); 3] = [
        |draft| draft.instruction = encode_transfer(4, 7, 1),
        |draft| draft.envelope = draft.envelope.take().map(|envelope| envelope.with_attachment(ZERO, 1)),
        |draft| {
            draft.instruction = encode_atomic_batch(&[encode_timed_cancel(0)]);
            (draft.fee, draft.envelope) =
                (2, Some(Envelope::from_ids(LOG_START, &[1]).with_sequence(1, DEADLINE_MS)));
        },
    ];
    assert_eq!(adjustments.map(|adjust| run_trade(&mut chain, 1, 1, adjust)), [7; 3]);
    chain.apply_instruction(1, encode_revoke_trade_key(derive_key(9)));
    assert_eq!(run_trade(&mut chain, 1, 1, |_| ()), 7);
    chain.apply_instruction(1, encode_grant_trade_key(derive_key(9)));
    assert_eq!([(0, 2), (1, 1)].map(|(nonce, fee)| run_trade(&mut chain, nonce, fee, |_| ())), [8, 0]);
}

#[test]
fn policy_changes_in_a_sequence_that_leaves_the_wallet_unwritten() {
    let mut chain = Chain::with_version_7();
    let instructions =
        [encode_set_acceptance(true), encode_set_guardians(&[], 0, false), encode_set_acceptance(false)];
    for (nonce, instruction) in (0..).zip(instructions) {
        assert_eq!(
            chain.run_draft(&Draft { instruction, ..draft_noop(&chain, 1, DEADLINE_MS, nonce) }).code,
            0
        );
    }
}
