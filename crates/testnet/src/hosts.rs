//! Reads and validates host names and addresses.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;

use anyhow::{Context, ensure};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HostKind {
    Address,
    QualifiedName,
    PlainName,
}

/// Reads a file that is UTF-8, or UTF-16 with a byte order mark.
pub(crate) fn read_text(path: &Path) -> anyhow::Result<String> {
    let bytes = std::fs::read(path)?;
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!has_errors, "it is not UTF-8 text");
    Ok(text.into_owned())
}

pub(crate) fn classify_host(host: &str) -> anyhow::Result<HostKind> {
    let bracketed = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    let address = match bracketed {
        Some(address) => address.parse().map(IpAddr::V6),
        None => host.parse().map(IpAddr::V4),
    };
    if let Ok(address) = address.map(|address| address.to_canonical()) {
        ensure!(
            !address.is_unspecified() && !address.is_multicast() && address != Ipv4Addr::BROADCAST,
            "host is {host}, expected an address at which the other validators reach this one"
        );
        return Ok(HostKind::Address);
    }
    let labels: Vec<_> = host.strip_suffix('.').unwrap_or(host).split('.').collect();
    let is_label = |label: &&str| {
        (1..=63).contains(&label.len())
            && !label.starts_with('-')
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    // A resolver reads a name that ends in a number as an address, in octal if it has a leading zero.
    let is_number = labels[labels.len() - 1].bytes().all(|byte| byte.is_ascii_digit());
    ensure!(
        labels.iter().all(is_label) && !is_number,
        "host is {host:?}, expected a name, an IPv4 address or a bracketed IPv6 address, without a port"
    );
    Ok(if labels.len() > 1 { HostKind::QualifiedName } else { HostKind::PlainName })
}

/// Splits `text` at white space, commas and semicolons. `#` starts a comment, and a host may be quoted.
pub fn parse_hosts(text: &str) -> anyhow::Result<Vec<String>> {
    let (mut hosts, mut known_hosts) = (Vec::new(), HashSet::new());
    for line in text.split(['\n', '\r']) {
        let content = line.split_once('#').map_or(line, |(content, _)| content);
        let fields = content.split(|character: char| ",;".contains(character) || character.is_whitespace());
        for host in fields.map(|field| field.trim_matches(['"', '\''])).filter(|host| !host.is_empty()) {
            classify_host(host)?;
            ensure!(
                known_hosts.insert(host.to_ascii_lowercase()),
                "host {host} is listed twice; use --validators-per-host"
            );
            hosts.push(host.to_owned());
        }
    }
    ensure!(!hosts.is_empty(), "the list has no host");
    Ok(hosts)
}

/// Any word is a valid host name, so a file must have hosts of one kind, and none that is only a word.
fn parse_hosts_file(text: &str) -> anyhow::Result<Vec<String>> {
    let hosts = parse_hosts(text)?;
    let first_kind = classify_host(&hosts[0])?;
    for host in &hosts {
        ensure!(
            classify_host(host)? == first_kind,
            "{:?} and {host:?} are different kinds of host, so one may be a title or a label; put # before it, or pass the list to --hosts",
            hosts[0]
        );
    }
    for host in hosts.iter().filter(|_| first_kind == HostKind::PlainName) {
        ensure!(
            host.contains(char::is_numeric) || host.eq_ignore_ascii_case("localhost"),
            "{host:?} may be a title, expected an address, a name with a domain or a numbered name such as node1; \
             start its line with #, or pass the list to --hosts"
        );
    }
    Ok(hosts)
}

/// Reads a list as [`parse_hosts`] does, and refuses one that may hold words other than hosts.
pub fn read_hosts_file(path: &Path) -> anyhow::Result<Vec<String>> {
    read_text(path)
        .and_then(|text| parse_hosts_file(&text))
        .with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_of_saving_gives_the_listed_hosts() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let utf16 = Vec::from_iter("\u{feff}10.0.0.1\r\n[::1]\r\n".encode_utf16().flat_map(u16::to_le_bytes));
        let texts = [
            "\u{feff}10.0.0.1\r[::1]",
            "# test hosts\n10.0.0.1 # first\n\n[::1]\n#10.0.0.3",
            "\"10.0.0.1\";'[::1]';",
        ];
        for bytes in texts.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
            std::fs::write(&file, bytes).unwrap();
            assert_eq!(read_hosts_file(file.path()).unwrap(), ["10.0.0.1", "[::1]"]);
        }
    }

    #[test]
    fn each_refusal_names_its_cause() {
        for (text, expected) in [
            ("Test cluster\n10.0.0.1", "different kinds"),
            ("10.0.0.1 host0\n10.0.0.2 host1", "different kinds"),
            ("Host\na\nb", "may be a title"),
            ("Rechner\nnode1\nnode2", "\"Rechner\" may be a title"),
            ("node1 retired\nnode2", "\"retired\" may be a title"),
            ("1,a\n2,b", "host is \"1\""),
            ("010.0.0.1", "expected a name"),
            ("a:8900", "without a port"),
            ("a|b", "expected a name"),
            ("a A", "listed twice"),
            ("# a", "no host"),
        ] {
            let error = parse_hosts_file(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{text:?}: {error}");
        }
    }
}
