//! What the sealed archive and the successor's validator take over from the ended chain's nodes.

use std::path::PathBuf;

use mesa_gateway::{GatewayConfig, Role};
use mesa_node::Access;
use mesa_recovery::{RecoveryOptions, retire_predecessor};
use mesa_storage::CHECKPOINT_INTERVAL;
use mesa_types::{Hash, PublicKey};
use mesa_validator::Config;

use crate::support::*;

/// Returns the configuration of validator 0, and the successor's directory.
fn write_successor(network: &Network) -> (Config, PathBuf) {
    let options = network.build_options(&[&network.write_source(&network.extend_chain(&[], 10))]);
    run_recovery(&options).unwrap();
    (Config::load(&network.directory.get_config_path(0)).unwrap(), options.output_directory)
}

#[test]
fn the_archive_gets_the_access_settings_that_its_configuration_lacks() {
    let network = Network::new(4);
    let (mut config, successor) = write_successor(&network);
    let (path, keys) = (successor.join("predecessor/archive.toml"), vec![PublicKey([1; 32])]);
    let text = std::fs::read_to_string(&path).unwrap();
    config.tuning.rpc.participant_keys = keys.clone();
    for (access, added_text, expected) in [
        (Access::Public, "", (Access::Public, &keys[..])),
        (Access::Private, "# no tuning", (Access::Private, &keys)),
        (Access::Private, "[tuning.history_store]\nlocation = 'store'", (Access::Private, &keys)),
        (Access::Private, "[tuning.rpc]\nmax_connections = 77", (Access::Private, &keys)),
        (Access::Private, "tuning = { rpc.max_connections = 77 }", (Access::Private, &keys)),
        (Access::Private, "[tuning]\nrpc.participant_keys = []", (Access::Private, &[])),
        (Access::Private, "[tuning.rpc]\naccess = 'public'", (Access::Public, &keys)),
    ] {
        config.tuning.rpc.access = Some(access);
        std::fs::write(&path, format!("{text}{added_text}")).unwrap();
        retire_predecessor(&config, &build_retirement_options(&successor), &|_| ()).unwrap();
        let tuning = GatewayConfig::load(&path, Role::Archive).unwrap().tuning;
        assert_eq!((tuning.rpc.access.unwrap(), &tuning.rpc.participant_keys[..]), expected, "{added_text}");
        assert_eq!(tuning.rpc.max_connections == 77, added_text.contains("77"));
        assert_eq!(tuning.history_store.is_some(), added_text.contains("history_store"));
        assert_eq!(std::fs::read_to_string(&path).unwrap().contains('#'), added_text.contains('#'));
    }
}

/// The step of `docs/recovery.md#long-histories`.
#[test]
fn a_later_archive_is_private_with_the_configuration_of_the_first() {
    let network = Network::new(4);
    let source = network.write_source(&network.extend_chain(&[], 10));
    let [first, complete] = [true, false].map(|skips_history| {
        let options = RecoveryOptions { skips_history, ..network.build_options(&[&source]) };
        run_recovery(&options).unwrap();
        options.output_directory
    });
    let mut config = Config::load(&network.directory.get_config_path(0)).unwrap();
    config.tuning.rpc.access = Some(Access::Private);
    retire_predecessor(&config, &build_retirement_options(&first), &|_| ()).unwrap();
    let path = complete.join("predecessor/archive.toml");
    std::fs::copy(first.join("predecessor/archive.toml"), &path).unwrap();
    let archive = GatewayConfig::load(&path, Role::Archive).unwrap();
    assert_eq!(archive.tuning.rpc.access, Some(Access::Private));
    assert_eq!(archive.data_directory, complete.join("predecessor/data"));
}

#[test]
fn the_successors_configuration_has_no_archive_or_result_of_the_ended_chain() {
    let network = Network::new(4);
    let (mut config, successor) = write_successor(&network);
    config.tuning.archive_addresses = vec!["archive.example:8900".into()];
    config.tuning.prunes_without_archive = true;
    let results = serde_json::json!([{"height": 5, "result_hash": Hash([1; 32])}]);
    config.trusted_results = serde_json::from_value(results).unwrap();
    let report = retire_predecessor(&config, &build_retirement_options(&successor), &|_| ()).unwrap();
    assert_eq!(report.removed_archive_addresses, config.tuning.archive_addresses);
    let actual = Config::load(&report.config_file.unwrap()).unwrap();
    assert!(actual.trusted_results.is_empty() && actual.tuning.archive_addresses.is_empty(), "{actual:?}");
    assert!(actual.tuning.prunes_only_archived());
}

#[test]
fn the_archive_keeps_the_checkpoints_of_the_heights_that_it_lacks() {
    let (network, height) = (Network::new(4), CHECKPOINT_INTERVAL as usize + 20);
    let chain = network.extend_chain(&[], height + ROOT_DISTANCE + 1);
    let [complete, source] = [0, height].map(|start| network.write_source(&chain[start..]));
    drop(network.write_history(&complete, &chain));
    network.write_snapshot(&source, &chain, height);
    let expected = std::fs::read(complete.join("checkpoints")).unwrap();
    std::fs::write(source.join("checkpoints"), &expected).unwrap();
    let options = network.build_options(&[&source]);
    assert_eq!(assert_tip(&options, &chain).missing_heights, [1..=height as u64]);
    let path = options.output_directory.join("predecessor/data/source-checkpoints");
    assert_eq!(std::fs::read(path).unwrap(), expected);
}
