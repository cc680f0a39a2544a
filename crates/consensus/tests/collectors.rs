//! Where validator 0 of 16 sends its ACKs and the certificates that it collects.

mod common;

use std::collections::BTreeSet;

use mesa_consensus::*;

use self::common::*;

const VALIDATOR_COUNT: u16 = 16;
const SITE_SIZE: u16 = 4;
const SLOTS: std::ops::Range<u64> = 4..32;

/// The recipients of one slot's ACK and certificate, without broadcasts.
#[derive(Debug, Default, PartialEq)]
struct Recipients {
    ack: BTreeSet<u16>,
    certificate: BTreeSet<u16>,
}

fn build_site_heartbeat(peer: u16) -> Heartbeat {
    Heartbeat { nearby_mask: 0xf << (peer / SITE_SIZE * SITE_SIZE), ..Heartbeat::default() }
}

/// Returns the recipients in each of [`SLOTS`], after each peer has sent the result of `build_heartbeat`.
fn list_recipients(build_heartbeat: impl Fn(u16) -> Option<Heartbeat>) -> Vec<Recipients> {
    let mut harness = Harness::with_epoch_length(VALIDATOR_COUNT.into(), 1_000, |_| ()).finish_start();
    for _ in 0..20 {
        for peer in 1..VALIDATOR_COUNT {
            if let Some(heartbeat) = build_heartbeat(peer) {
                harness.receive_message(peer, Message::Heartbeat(heartbeat));
            }
        }
        for output in harness.advance_time(5) {
            if let Output::Send { to, message: Message::Ping { nonce } } = output
                && to.0 < SITE_SIZE
            {
                harness.receive_message(to.0, Message::Pong { nonce });
            }
        }
    }
    let mut parent = None;
    let run_slot = |slot| {
        let proposal = harness.sign_block(&harness.build_template(slot, parent.as_ref()), 0);
        let mut outputs = harness.receive_proposal(&proposal);
        outputs
            .extend(harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal))));
        parent = Some(proposal);
        let mut recipients = Recipients::default();
        for output in outputs {
            match output {
                Output::Send { to, message: Message::Ack(_) } => recipients.ack.insert(to.0),
                Output::Send { to, message: Message::Certificate(_) } => recipients.certificate.insert(to.0),
                _ => false,
            };
        }
        recipients
    };
    SLOTS.map(run_slot).collect()
}

#[test]
fn each_site_has_two_collectors_that_also_serve_validators_without_a_site() {
    let mut collected_slot_count = 0;
    for Recipients { ack, certificate } in
        list_recipients(|peer| (peer != 15).then(|| build_site_heartbeat(peer)))
    {
        let sites = Vec::from_iter(ack.iter().map(|peer| peer / SITE_SIZE));
        if certificate.is_empty() {
            assert_eq!(sites, [0, 0, 1, 1, 2, 2, 3, 3]);
        } else {
            assert_eq!((sites, certificate), (vec![0, 1, 1, 2, 2, 3, 3], BTreeSet::from([1, 2, 3, 15])));
            collected_slot_count += 1;
        }
    }
    assert!((9..20).contains(&collected_slot_count), "collected_slot_count is {collected_slot_count}");
}

#[test]
fn false_site_or_bad_health_changes_only_the_slots_of_that_validator() {
    const PEER: u16 = 5;
    let control = list_recipients(|peer| Some(build_site_heartbeat(peer)));
    assert!(control.iter().any(|recipients| recipients.ack.contains(&PEER)));
    for heartbeat in [Heartbeat::default(), Heartbeat { is_unhealthy: true, ..build_site_heartbeat(PEER) }] {
        let changed =
            list_recipients(|peer| Some(if peer == PEER { heartbeat } else { build_site_heartbeat(peer) }));
        for (control, changed) in control.iter().zip(changed) {
            assert!(
                control.ack.difference(&changed.ack).all(|peer| *peer == PEER),
                "{control:?}, {changed:?}"
            );
            assert!(!changed.ack.contains(&PEER) && changed.ack.len() == control.ack.len(), "{changed:?}");
        }
    }
}

#[test]
fn released_collectors_remain_until_a_quorum_sends_heartbeats() {
    for (slot, recipients) in
        SLOTS.zip(list_recipients(|peer| (peer < 10).then(|| build_site_heartbeat(peer))))
    {
        let collectors = [0, 5, 10].map(|offset| (slot as u16 + offset) % VALIDATOR_COUNT);
        let ack = collectors.into_iter().filter(|collector| *collector != 0).collect();
        assert_eq!(recipients, Recipients { ack, certificate: BTreeSet::new() }, "slot {slot}");
    }
}
