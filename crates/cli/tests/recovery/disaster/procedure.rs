//! Runs the procedure of `docs/recovery.md` as operators would. Relative paths are in the network's directory.

use std::path::Path;
use std::process::Command;

use mesa_testnet::{LocalCluster, NetworkDirectory};
use mesa_types::predecessor::Predecessor;

use crate::support::*;

/// The JSON output of `mesa recover successor`.
#[derive(Debug, PartialEq, serde::Deserialize)]
pub struct SuccessorReport {
    pub chain_id: mesa_types::ChainId,
    pub predecessor: Predecessor,
    pub previous_validator_ids: Vec<usize>,
    pub cancelled_set_number: Option<u32>,
    pub missing_heights: Vec<std::ops::RangeInclusive<u64>>,
}

impl PaymentCluster {
    /// Runs `mesa`, and returns its output, or its messages if it fails.
    pub fn try_command(&self, arguments: &str) -> Result<String, String> {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split_whitespace()).current_dir(self.cluster.get_directory().get_path());
        let output = command.output().unwrap();
        match output.status.success() {
            true => Ok(String::from_utf8(output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    /// Returns the data directories of the validators at `indexes` as arguments.
    pub fn format_sources(&self, indexes: impl IntoIterator<Item = usize>) -> String {
        Vec::from_iter(indexes.into_iter().map(|index| self.get_data_path(index).display().to_string()))
            .join(" ")
    }

    /// Runs `mesa recover successor`. `arguments` has its options and sources.
    pub fn write_successor(
        &self,
        output_directory: &str,
        arguments: &str,
    ) -> Result<SuccessorReport, String> {
        let command = format!(
            "recover successor --output json --genesis genesis.json --output-dir {output_directory} {arguments}"
        );
        self.try_command(&command).map(|text| serde_json::from_str(&text).unwrap())
    }

    /// Like [`Self::write_successor`], and passes `--unconfirmed-blocks keep` only after a refusal that names it.
    pub fn keep_unconfirmed_blocks(&self, output_directory: &str, arguments: &str) -> SuccessorReport {
        self.write_successor(output_directory, arguments).unwrap_or_else(|message| {
            assert!(message.contains("--unconfirmed-blocks keep"), "{message}");
            self.write_successor(output_directory, &format!("--unconfirmed-blocks keep {arguments}")).unwrap()
        })
    }

    /// Like [`Self::write_successor`], after a refusal that contains `expected` and names `--accept-height`.
    pub fn accept_losses(&self, output_directory: &str, arguments: &str, expected: &str) -> SuccessorReport {
        let message = self.write_successor(output_directory, arguments).unwrap_err();
        assert!(message.contains(expected), "{message}, expected {expected:?}");
        let (_, height) = message.trim_end().rsplit_once("--accept-height ").expect(&message);
        self.write_successor(output_directory, &format!("{arguments} --accept-height {height}")).unwrap()
    }

    /// Runs `mesa recover retire` for validator `index`. `arguments` has its options and the successor's directory.
    pub fn retire_validator(&self, index: usize, arguments: &str) -> Result<String, String> {
        let directory_index = self.cluster.get_directory().list_validators().unwrap()[index];
        self.try_command(&format!(
            "recover retire --config validator-{directory_index}/config.toml {arguments}"
        ))
    }

    /// Initializes every validator that has retired for the successor in `output_directory`, and returns them stopped.
    /// They use the ports and the temporary directory of `self`, so keep that alive.
    pub fn initialize_successor(&self, output_directory: &str) -> Self {
        let path = self.cluster.get_directory().get_path();
        let directory = NetworkDirectory::new(path.join(output_directory));
        copy_directory(&path.join("wallets"), &directory.get_path().join("wallets"));
        for index in directory.list_validators().unwrap() {
            self.try_initialize(&directory.get_config_path(index)).unwrap();
        }
        Self::from_stopped(LocalCluster::open(PROGRAM, directory).unwrap(), Vec::new())
    }

    pub fn try_initialize(&self, config_path: &Path) -> Result<String, String> {
        self.try_command(&format!("validator --initialize --config {}", config_path.display()))
    }

    /// Retires every stopped validator for the successor in `output_directory`, gives up the blocks that it lacks, and
    /// starts it. Keep `self` alive, as for [`Self::initialize_successor`].
    pub fn start_successor(&self, output_directory: &str) -> Self {
        for index in 0..self.cluster.get_validator_count() {
            if let Err(message) = self.retire_validator(index, output_directory) {
                let (_, option) = message.rsplit_once(" with --").expect(&message);
                self.retire_validator(index, &format!("{output_directory} --{option}")).unwrap();
            }
        }
        Self::resume(self.initialize_successor(output_directory).cluster, Vec::new())
    }
}
