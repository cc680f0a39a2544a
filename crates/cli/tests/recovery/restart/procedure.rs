//! Runs the restart procedure of `docs/storage.md` as operators would, and follows each remedy that it names.

use std::collections::BTreeMap;
use std::path::PathBuf;

use mesa_types::Slot;

use crate::support::*;

/// Returns the number that follows the last `prefix` in `message`.
pub fn parse_number_after(message: &str, prefix: &str) -> Option<usize> {
    message.rsplit_once(prefix)?.1.split(|character: char| !character.is_ascii_digit()).next()?.parse().ok()
}

impl PaymentCluster {
    /// Runs `mesa recover STEP`, and returns its output, or its message if it fails.
    pub fn try_recover(&self, index: usize, step: &str, arguments: &str) -> Result<String, String> {
        let output = self.run_recover(index, step, &Vec::from_iter(arguments.split_whitespace()));
        match output.status.success() {
            true => Ok(String::from_utf8(output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    /// Exports the validators at `indexes`, and returns the arguments of `apply` that list all others as lost.
    pub fn export_validators(&self, indexes: impl IntoIterator<Item = usize>) -> String {
        let mut arguments =
            Vec::from_iter((0..self.cluster.get_validator_count()).map(|id| format!("--lost {id}")));
        for index in indexes {
            match self.try_recover(index, "export", &format!("{index}.json")) {
                Ok(_) => arguments[index] = format!("{index}.json"),
                Err(message) => assert!(message.contains("list it as lost"), "{message}"),
            }
        }
        arguments.join(" ")
    }

    /// Reads the log and the set proofs of validator `index`, which are all that `apply` writes there.
    fn read_applied_files(&self, index: usize) -> BTreeMap<PathBuf, Vec<u8>> {
        let path = self.get_data_path(index);
        let segments =
            if path.join("log").exists() { list_files(&path.join("log"), "segment") } else { Vec::new() };
        let paths = segments.into_iter().chain([path.join("validator-sets")]);
        paths.filter_map(|path| Some((path.clone(), std::fs::read(path).ok()?))).collect()
    }

    /// Exports every stopped validator and applies the exports. Returns the slot from which the chain resumes.
    pub fn restart_from_exports(&mut self) -> Slot {
        let (indexes, mut accepted_slot) = (0..self.cluster.get_validator_count(), String::new());
        for _ in 0..6 * indexes.len() {
            let arguments = self.export_validators(indexes.clone()) + &accepted_slot;
            let files = self.read_applied_files(0);
            let message = match self.try_recover(0, "apply", &arguments) {
                Ok(expected) => {
                    for index in indexes.skip(1) {
                        assert_eq!(self.try_recover(index, "apply", &arguments), Ok(expected.clone()));
                    }
                    return Slot(parse_number_after(&expected, "from slot ").unwrap() as u64);
                }
                Err(message) => message,
            };
            println!("apply {arguments}: {message}");
            assert!(self.read_applied_files(0) == files, "a refused apply has written: {message}");
            if let Some(slot) = parse_number_after(&message, "--accept-slot ") {
                accepted_slot = format!(" --accept-slot {slot}");
            } else {
                let index = parse_number_after(&message, "the data directory of validator ");
                let index = index.expect(&message);
                let result = parse_number_after(&message, "--truncate-log ").map(|slot| {
                    self.try_recover(index, "export", &format!("--truncate-log {slot} {index}.json"))
                });
                println!("export --truncate-log: {result:?}");
                if !matches!(result, Some(Ok(output)) if output.contains("truncated")) {
                    self.cluster.wipe_validator(index).unwrap();
                }
            }
        }
        panic!("the remedies of apply do not end");
    }
}
