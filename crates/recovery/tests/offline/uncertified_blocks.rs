//! Acked blocks that may be confirmed although none of their certificates survives.

use mesa_recovery::RecoveryOptions;
use mesa_types::{Genesis, Slot, ValidatorId};

use crate::support::*;

#[test]
fn under_rules_version_4_consecutive_acked_blocks_are_kept_whatever_a_lying_source_has() {
    let network = Network::with_genesis(4, |genesis| Genesis { rules_version: Some(4), ..genesis });
    let certified = network.extend_chain(&[], 9);
    let acked = (0..2).fold(certified.clone(), |chain, _| network.append_block(&chain, true, |_| ()));
    let honest = network.write_source(&acked);
    network.assert_recovers(&[&honest], &acked);
    for claims_leader in [false, true] {
        let mut forged =
            (0..3).fold(certified.clone(), |chain, _| network.append_block(&chain, true, |_| ()));
        for TestBlock { proposal, .. } in &mut forged[certified.len()..] {
            let leader = proposal.leader;
            *proposal = network.sign_block(proposal.block.clone(), ValidatorId((leader.0 + 1) % 4));
            proposal.leader = if claims_leader { leader } else { proposal.leader };
        }
        network.assert_recovers(&[&network.write_source(&forged), &honest], &acked);
    }
}

/// Either signer may be the faulty one, because a substitute may have led the window (S5).
#[test]
fn conflicting_uncertified_blocks_need_a_certificate_or_the_operators_choice() {
    let network = Network::new(4);
    let certified = network.extend_chain(&[], 9);
    let scheduled = (0..2).fold(certified.clone(), |chain, _| network.append_block(&chain, true, |_| ()));
    let scheduled_source = network.write_acking_source(&scheduled, &scheduled[10]);
    for (common_count, block_count) in [(9, 1), (9, 2), (9, 3), (10, 8)] {
        let substituted = network.append_substitute_blocks(&scheduled[..common_count], block_count);
        let substituted_source = network.write_acking_source(&substituted, substituted.last().unwrap());
        let sources = [&scheduled_source, &substituted_source];
        for (chain, source) in [&scheduled, &substituted].into_iter().zip(sources) {
            let (tip_id, height) = (chain.last().unwrap().get_id(), chain.len() as u64);
            let options =
                RecoveryOptions { accepted_height: Some(height), ..network.build_options(&sources) };
            let message = run_recovery(&options).unwrap_err().to_string();
            let line = message
                .lines()
                .find(|line| line.contains(&format!("--keep-block {tip_id} (height {height};")));
            assert!(
                line.is_some_and(|line| line.ends_with(&format!("[{}])", source.display()))),
                "{message}"
            );
            assert_tip(&RecoveryOptions { kept_block_id: Some(tip_id), ..options }, chain);
        }
    }
    let mut forged = network.append_substitute_blocks(&certified, 3);
    let sources =
        [&network.write_source(&forged), &network.write_source(&network.confirm_tip(scheduled.clone()))];
    network.assert_recovers(&sources, &scheduled);
    let options =
        RecoveryOptions { kept_block_id: Some(forged[11].get_id()), ..network.build_options(&sources) };
    assert_refused(run_recovery(&options), "cannot replay block");
    forged[9..].iter_mut().for_each(|block| block.proposal.leader = scheduled[9].proposal.leader);
    network.assert_recovers(&[&network.write_source(&forged), &scheduled_source], &scheduled);
}

#[test]
fn another_signers_blocks_do_not_hide_the_loss_of_an_acked_block() {
    let network = Network::new(4);
    let certified = network.extend_chain(&[], 9);
    let source = network.write_acking_source(&certified, &network.append_block(&certified, true, |_| ())[9]);
    let forged = network.append_substitute_blocks(&certified, 3);
    network.assert_loses(&[&source, &network.write_source(&forged)], &forged, "shows that slot 13 was acked");
}

#[test]
fn an_acked_block_of_a_later_window_is_kept_only_with_its_switch_proof() {
    let network = Network::new(4);
    let certified = network.extend_chain(&[], 10);
    let acked = network.append_block(&certified, true, |_| ());
    let source = network.write_source(&acked);
    for (parent_count, high_count, is_kept) in [(10, None, false), (9, Some(10), false), (10, Some(10), true)]
    {
        let mut switched =
            network.append_block(&certified[..parent_count], true, |header| header.slot = Slot(16));
        let proofs = high_count.map(|count| network.build_switch_proofs(3, &certified[count - 1]));
        switched[parent_count].proposal.proofs = proofs.unwrap_or_default();
        network.assert_recovers(
            &[&source, &network.write_source(&switched)],
            if is_kept { &switched } else { &acked },
        );
    }
}

#[test]
fn a_certificate_is_kept_if_another_source_has_its_block() {
    let network = Network::new(4);
    let acked = network.append_block(&network.extend_chain(&[], 10), true, |header| header.slot = Slot(16));
    let chain = network.confirm_tip(acked.clone());
    let source = network.write_source(&chain);
    let proposal = chain[10].proposal.encode();
    edit_file(&find_file(&source, ".segment"), |bytes| {
        let start = bytes.windows(proposal.len()).position(|window| window == proposal).unwrap();
        bytes[start..][..proposal.len()].fill(0);
    });
    network.assert_loses(&[&source], &chain[..10], "shows that slot 16 was certified");
    network.assert_recovers(&[&source, &network.write_source(&acked)], &chain);
}

#[test]
fn an_uncertified_block_raises_the_rules_version_only_with_the_operators_approval() {
    let network = Network::with_genesis(4, |genesis| Genesis { rules_version: Some(3), ..genesis });
    let raised = network.append_block(&network.extend_chain(&[], 8), true, |header| header.rules_version = 4);
    let source = network.write_source(&raised);
    assert_refused(run_recovery(&network.build_options(&[&source])), "--rules-version");
    let certified_source = network.write_source(&network.confirm_tip(raised.clone()));
    for (source, approved_rules_version, block_count, expected) in
        [(&source, Some(3), 8, 3), (&source, Some(4), 9, 4), (&certified_source, None, 9, 4)]
    {
        let options = RecoveryOptions { approved_rules_version, ..network.build_options(&[source]) };
        assert_tip(&options, &raised[..block_count]);
        let genesis = mesa_testnet::NetworkDirectory::new(options.output_directory).read_genesis().unwrap();
        assert_eq!(genesis.rules_version, Some(expected));
    }
}

#[test]
fn an_uncertified_block_from_the_future_does_not_date_the_successor() {
    let network = Network::new(4);
    let chain = network.append_block(&network.extend_chain(&[], 9), false, |header| header.timestamp_ms *= 4);
    let report =
        network.assert_loses(&[&network.write_source(&chain)], &chain[..9], "after this machine's clock");
    assert_eq!(report.predecessor.block_time_ms, chain[8].get_header().timestamp_ms);
}
