//! Turns the `store` argument into the URL of a driver, and refuses one that could name different stores for two workers.

use std::path::{Path, PathBuf};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use sqlx::ConnectOptions;
use sqlx::any::AnyConnectOptions;
use sqlx::postgres::{PgConnectOptions, PgSslMode};

use crate::QueueError;
use crate::terms::check_input;

pub(crate) enum Location {
    Sqlite(PathBuf),
    Postgres(String),
}

impl Location {
    /// No error repeats `store`, which may contain a password.
    pub(crate) fn parse(store: &str) -> Result<Self, QueueError> {
        let is_keyword = |text: &str| {
            !text.is_empty()
                && text.chars().all(|item| item.is_ascii_alphabetic() || item == '_' || item.is_whitespace())
        };
        check_input(!store.split_once('=').is_some_and(|(keyword, _)| is_keyword(keyword)), || {
            "store starts with keyword=value, expected a postgres:// URL; write ./ before a file of that name"
                .into()
        })?;
        match store.split_once("://") {
            None => Ok(Self::Sqlite(std::path::absolute(store).map_err(QueueError::from_store)?)),
            Some(("postgres" | "postgresql", _)) => Ok(Self::Postgres(adapt_postgres_url(store)?)),
            Some((scheme, _)) => Err(QueueError::InvalidInput(format!(
                "store has the scheme {scheme:?}, expected a postgres:// URL or the path of an SQLite file"
            ))),
        }
    }

    pub(crate) fn format_url(&self, creates_file: bool) -> String {
        match self {
            Self::Sqlite(path) => {
                let path = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
                format!("sqlite:{path}?mode={}", if creates_file { "rwc" } else { "rw" })
            }
            Self::Postgres(url) => url.clone(),
        }
    }
}

/// Makes the driver apply `search_path`, as the Python one does, and verify the server wherever libpq does.
fn adapt_postgres_url(store: &str) -> Result<String, QueueError> {
    let mut url = store.parse::<AnyConnectOptions>().map_err(QueueError::from_store)?.database_url;
    let pairs = Vec::from_iter(url.query_pairs().into_owned());
    let has_root_certificate = std::env::var_os("PGSSLROOTCERT").is_some()
        || pairs.iter().any(|(key, _)| ["sslrootcert", "ssl-root-cert", "ssl-ca"].contains(&key.as_str()));
    url.query_pairs_mut().clear().extend_pairs(pairs.iter().map(|(key, value)| {
        (if key == "search_path" { "options[search_path]" } else { key.as_str() }, value)
    }));
    let verifies_server =
        match PgConnectOptions::from_url(&url).map_err(QueueError::from_store)?.get_ssl_mode() {
            PgSslMode::Require => has_root_certificate,
            mode => matches!(mode, PgSslMode::VerifyCa),
        };
    // The driver always trusts the public authorities too, so without the name it would accept anyone's certificate.
    if verifies_server {
        url.query_pairs_mut().append_pair("sslmode", "verify-full");
    }
    Ok(url.into())
}

/// SQLite keeps the latest commits in a log beside the file's name, so each name would have other ones.
pub(crate) fn check_single_location(path: &Path) -> Result<(), QueueError> {
    let Ok(target) = path.canonicalize() else { return Ok(()) };
    let escape_byte = |byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![*byte],
    };
    let escaped = Vec::from_iter(target.as_os_str().as_encoded_bytes().iter().flat_map(escape_byte));
    let mount_table = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
    let mut mount_points =
        mount_table.split(|byte| *byte == b'\n').filter_map(|mount| mount.split(|byte| *byte == b' ').nth(4));
    check_input(!mount_points.any(|mount_point| mount_point == escaped), || {
        format!(
            "the store {} is mounted as a single file, without its -wal file; close every worker, and mount the \
             directory that contains it",
            path.display()
        )
    })?;
    #[cfg(unix)]
    {
        let metadata = target.metadata().map_err(QueueError::from_store)?;
        let link_count = std::os::unix::fs::MetadataExt::nlink(&metadata);
        check_input(link_count == 1 || !metadata.is_file(), || {
            format!(
                "the store {} has {link_count} hard links, expected 1; close every worker, and remove the other links",
                path.display()
            )
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_options(query: &str) -> PgConnectOptions {
        Location::parse(&format!("postgres://db.example/payments?{query}"))
            .unwrap()
            .format_url(false)
            .parse()
            .unwrap()
    }

    #[test]
    fn a_root_certificate_is_never_ignored() {
        for query in ["sslmode=require&sslrootcert=/root.crt", "sslmode=verify-ca", "sslmode=verify-full"] {
            assert!(matches!(parse_options(query).get_ssl_mode(), PgSslMode::VerifyFull), "{query}");
        }
        assert!(matches!(parse_options("sslmode=require").get_ssl_mode(), PgSslMode::Require));
    }
}
