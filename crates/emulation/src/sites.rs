//! The sites of a network and the round trips between them. `docs/benchmarking.md` defines the file.

use std::io::Read;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Deserialize;

use crate::{CongestionControl, PacketLoss};

const SITES_VERSION: u32 = 1;
const MAX_FILE_BYTES: usize = 1 << 20;
const DEFAULT_MTU: usize = 1_500;
/// The IPv4 and TCP headers, with timestamps.
const HEADER_BYTES: usize = 52;
const MAX_SITE_COUNT: usize = 64;
/// A peer handshake takes three round trips, and has a timeout of 2 s.
const MAX_ROUND_TRIP_MS: f64 = 500.0;

/// Consecutive validators belong to one site, and the sizes of two sites differ by at most one.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteMap {
    names: Vec<String>,
    round_trips: Vec<Vec<Duration>>,
    mtu: usize,
    congestion_control: CongestionControl,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with the fields sites and round_trip_ms")]
struct SitesFile {
    sites_version: Option<u32>,
    sites: Vec<String>,
    round_trip_ms: Vec<Vec<f64>>,
    mtu: Option<usize>,
    #[serde(default)]
    congestion_control: CongestionControl,
}

impl SiteMap {
    /// Reads and validates the file at `path`, for a network of `validator_count` validators.
    pub fn read_file(path: &Path, validator_count: usize) -> anyhow::Result<Self> {
        let read_sites = || {
            let mut text = String::new();
            std::fs::File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_string(&mut text)?;
            ensure!(
                text.len() <= MAX_FILE_BYTES,
                "the file is longer than the limit of {MAX_FILE_BYTES} bytes"
            );
            Self::parse_text(&text, validator_count)
        };
        read_sites().with_context(|| format!("cannot use the sites file {}", path.display()))
    }

    /// Like [`Self::read_file`], for the file's content.
    pub fn parse_text(text: &str, validator_count: usize) -> anyhow::Result<Self> {
        let SitesFile { sites_version, sites: names, round_trip_ms: rows, mtu, congestion_control } =
            serde_json::from_str(text.trim_start_matches('\u{FEFF}'))?;
        let version = sites_version.unwrap_or(SITES_VERSION);
        ensure!(version == SITES_VERSION, "sites_version is {version}, expected {SITES_VERSION}");
        let mtu = mtu.unwrap_or(DEFAULT_MTU);
        ensure!((576..=65_535).contains(&mtu), "mtu is {mtu}, expected 576 to 65535");
        let (count, limit) = (names.len(), validator_count.min(MAX_SITE_COUNT));
        ensure!(
            (1..=limit).contains(&count),
            "sites has {count} names, expected 1 to {limit} for {validator_count} validators"
        );
        ensure!(rows.len() == count, "round_trip_ms has {} rows, expected {count}, one per site", rows.len());
        for (index, (name, row)) in names.iter().zip(&rows).enumerate() {
            ensure!(!name.trim().is_empty(), "sites[{index}] is empty, expected a name");
            ensure!(!names[..index].contains(name), "sites has {name:?} twice, expected distinct names");
            let length = row.len();
            ensure!(length == count, "round_trip_ms[{index}] ({name}) has {length} values, expected {count}");
        }
        for (from, to) in (0..count).flat_map(|from| (0..count).map(move |to| (from, to))) {
            let (value, reverse) = (rows[from][to], rows[to][from]);
            let field = format!("round_trip_ms[{from}][{to}] ({} to {})", names[from], names[to]);
            ensure!(
                (0.0..=MAX_ROUND_TRIP_MS).contains(&value),
                "{field} is {value}, expected 0 to {MAX_ROUND_TRIP_MS}"
            );
            ensure!(
                value == reverse,
                "{field} is {value} and its reverse is {reverse}, expected equal values"
            );
        }
        let convert_row = |row: Vec<f64>| {
            row.into_iter().map(|value| Duration::from_micros((value * 1e3) as u64)).collect()
        };
        Ok(Self { names, round_trips: rows.into_iter().map(convert_row).collect(), mtu, congestion_control })
    }

    /// Builds `site_count` sites with `local_round_trip` inside each, and `remote_round_trip` between any two.
    pub fn new_uniform(site_count: usize, local_round_trip: Duration, remote_round_trip: Duration) -> Self {
        let build_row = |from| {
            (0..site_count).map(|to| if from == to { local_round_trip } else { remote_round_trip }).collect()
        };
        Self {
            names: (0..site_count).map(|index| format!("site-{index}")).collect(),
            round_trips: (0..site_count).map(build_row).collect(),
            mtu: DEFAULT_MTU,
            congestion_control: CongestionControl::default(),
        }
    }

    /// Lists the names by site index.
    pub fn list_names(&self) -> &[String] {
        &self.names
    }

    /// Returns the round trip between the sites with the indexes `from` and `to`.
    pub fn get_round_trip(&self, from: usize, to: usize) -> Duration {
        self.round_trips[from][to]
    }

    /// Describes the loss of each packet on these links with `probability`.
    pub fn build_packet_loss(&self, probability: f64) -> PacketLoss {
        PacketLoss {
            probability,
            segment_bytes: self.mtu - HEADER_BYTES,
            congestion_control: self.congestion_control,
        }
    }

    /// Returns the index of the site of `validator`.
    pub fn get_site(&self, validator: usize, validator_count: usize) -> usize {
        validator * self.names.len() / validator_count
    }

    /// Lists the validators of the site with the index `site`.
    pub fn list_validators(&self, site: usize, validator_count: usize) -> Range<usize> {
        let get_first = |site: usize| (site * validator_count).div_ceil(self.names.len());
        get_first(site)..get_first(site + 1)
    }
}

/// Lists `count` evenly spaced indexes below `validator_count`, so that they fall into different sites.
pub fn spread_indexes(count: usize, validator_count: usize) -> Vec<usize> {
    (0..count).map(|index| (2 * index + 1) * validator_count / (2 * count)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../docs/sites.json");

    #[test]
    fn consecutive_validators_form_equal_groups() {
        for validator_count in [5, 7, 40, 64] {
            let sites = SiteMap::parse_text(&format!("\u{FEFF}{EXAMPLE}"), validator_count).unwrap();
            let groups = Vec::from_iter((0..5).map(|site| sites.list_validators(site, validator_count)));
            assert!(groups.iter().cloned().flatten().eq(0..validator_count));
            for (site, mut group) in groups.into_iter().enumerate() {
                assert!([validator_count / 5, validator_count.div_ceil(5)].contains(&group.len()));
                assert!(group.all(|validator| sites.get_site(validator, validator_count) == site));
            }
            assert_eq!(sites.get_round_trip(3, 4), Duration::from_millis(38));
        }
        assert_eq!((spread_indexes(4, 40), spread_indexes(3, 3)), (vec![5, 15, 25, 35], vec![0, 1, 2]));
    }

    #[test]
    fn an_invalid_file_is_refused_with_its_cause() {
        for (names, rows, expected) in [
            ("[]", "[]", "sites has 0 names, expected 1 to 2 for 2 validators"),
            (r#"["a","b","c"]"#, "[]", "sites has 3 names, expected 1 to 2"),
            (r#"["a","b"]"#, "[[1,2]]", "round_trip_ms has 1 rows, expected 2"),
            (r#"["a","b"]"#, "[[1,2],[2]]", "round_trip_ms[1] (b) has 1 values, expected 2"),
            (r#"["a","a"]"#, "[[1,2],[2,1]]", r#"sites has "a" twice"#),
            (r#"["a"," "]"#, "[[1,2],[2,1]]", "sites[1] is empty"),
            (r#"["a","b"]"#, "[[1,2],[3,1]]", "round_trip_ms[0][1] (a to b) is 2 and its reverse is 3"),
            (r#"["a"]"#, "[[-1]]", "round_trip_ms[0][0] (a to a) is -1, expected 0 to 500"),
            (r#"["a"]"#, r#"[["2"]]"#, "invalid type: string"),
            (r#"["a"]"#, r#"[[1]],"sites_version":2"#, "sites_version is 2, expected 1"),
            (r#"["a"]"#, r#"[[1]],"mtu":0"#, "mtu is 0, expected 576 to 65535"),
            (r#"["a"]"#, r#"[[1]],"loss":2"#, "unknown field `loss`"),
        ] {
            let error = SiteMap::parse_text(&format!(r#"{{"sites":{names},"round_trip_ms":{rows}}}"#), 2);
            let actual = error.unwrap_err().to_string();
            assert!(actual.contains(expected), "{actual}");
        }
    }
}
