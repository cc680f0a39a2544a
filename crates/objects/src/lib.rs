//! Connects the history store to a directory or an S3 bucket (`docs/history-store.md`).

mod client;
mod worker;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use mesa_storage::HistoryStoreConfig;
use mesa_types::ChainId;
use object_store::RetryConfig;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::prefix::PrefixStore;
use serde::{Deserialize, Serialize};

use self::client::{BlockingClient, SharedStore, StoreOpener};
use self::worker::{COMMAND_BUILDER, WorkerClient};
pub use self::worker::{run_worker, set_worker_command};

const MAX_RETRY_COUNT: usize = 3;

/// The table `[tuning.history_store]` of a node's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryStoreOptions {
    /// A directory, or `s3://BUCKET/PREFIX`.
    pub location: String,
    /// The URL of the S3 server. Without it, the bucket is on AWS.
    pub endpoint: Option<String>,
    /// The bucket's region.
    pub region: String,
    /// Whether this node seals volumes, merges indexes and repairs damage.
    pub is_writer: bool,
    /// The memory for recently read pages.
    pub cache_bytes: u64,
    /// A writer stores another snapshot after this many blocks.
    pub snapshot_interval_blocks: u64,
}

impl Default for HistoryStoreOptions {
    fn default() -> Self {
        Self {
            location: "history-store".into(),
            endpoint: None,
            region: "us-east-1".into(),
            is_writer: false,
            cache_bytes: HistoryStoreConfig::DEFAULT_CACHE_BYTES,
            snapshot_interval_blocks: HistoryStoreConfig::DEFAULT_SNAPSHOT_INTERVAL_BLOCKS,
        }
    }
}

impl HistoryStoreOptions {
    /// Makes a relative `location` start at `directory`. The result is absolute, so another node can copy it.
    pub fn resolve_location(&mut self, directory: &Path) {
        if !self.location.contains("://") {
            let path = directory.join(&self.location);
            self.location = std::path::absolute(&path).unwrap_or(path).display().to_string();
        }
    }

    /// Returns the settings for the objects of `chain_id`. It makes no request, so an absent store prevents no start.
    pub fn build_config(&self, chain_id: ChainId) -> anyhow::Result<HistoryStoreConfig> {
        let client = BlockingClient::new(self.build_opener(chain_id).context("in [tuning.history_store]")?)?;
        let Self { is_writer, cache_bytes, snapshot_interval_blocks, .. } = *self;
        Ok(HistoryStoreConfig {
            location: self.location.trim_end_matches('/').into(),
            is_writer,
            cache_bytes,
            snapshot_interval_blocks,
            ..HistoryStoreConfig::new(Arc::new(client)).require_snapshot()
        })
    }

    /// Like [`Self::build_config`], but after [`set_worker_command`] only a child process accesses a directory.
    pub fn build_isolated_config(&self, chain_id: ChainId) -> anyhow::Result<HistoryStoreConfig> {
        let mut config = self.build_config(chain_id)?;
        if let Some(build_command) = COMMAND_BUILDER.get().filter(|_| !self.location.contains("://")) {
            let settings = (self.location.clone(), self.is_writer, chain_id);
            config.objects = Arc::new(WorkerClient::new(*build_command, settings)?);
        }
        Ok(config)
    }

    fn build_opener(&self, chain_id: ChainId) -> anyhow::Result<StoreOpener> {
        let Self { location, is_writer, .. } = self.clone();
        match location.split_once("://") {
            None => {
                ensure!(
                    self.endpoint.is_none(),
                    "endpoint is set, but location is {location:?}, expected s3://BUCKET/PREFIX"
                );
                Ok(Arc::new(move || {
                    if is_writer && !Path::new(&location).exists() {
                        mesa_storage::create_directory(location.as_ref()).map_err(std::io::Error::other)?;
                    }
                    let store = LocalFileSystem::new_with_prefix(&location)?
                        .with_fsync(true)
                        .with_automatic_cleanup(true);
                    Ok(Arc::new(PrefixStore::new(store, chain_id.to_string())))
                }))
            }
            Some(("s3", name)) => {
                let (bucket, prefix) = name.split_once('/').unwrap_or((name, ""));
                let prefix = ObjectPath::parse(prefix)?.join(chain_id.to_string());
                let store: SharedStore =
                    Arc::new(PrefixStore::new(self.configure_bucket(bucket)?.build()?, prefix));
                Ok(Arc::new(move || Ok(store.clone())))
            }
            Some(_) => bail!("location is {location:?}, expected a directory or s3://BUCKET/PREFIX"),
        }
    }

    fn configure_bucket(&self, bucket: &str) -> anyhow::Result<AmazonS3Builder> {
        for (key, name) in [("the bucket", bucket), ("region", &self.region)] {
            let is_valid = !name.is_empty()
                && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
            ensure!(is_valid, "{key} is {name:?}, expected letters, digits, '.', '-' and '_'");
        }
        let retry = RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() };
        let mut builder =
            AmazonS3Builder::new().with_bucket_name(bucket).with_region(&self.region).with_retry(retry);
        if let Some(endpoint) = &self.endpoint {
            let url = url::Url::parse(endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            let url = url
                .with_context(|| format!("endpoint is {endpoint:?}, expected an https:// or http:// URL"))?;
            builder = builder.with_allow_http(url.scheme() == "http").with_endpoint(url);
        }
        // The keys are required, because without them the library would ask a metadata service.
        let read_key = |name| {
            let key = std::env::var(name)
                .ok()
                .filter(|key| !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_graphic()));
            key.with_context(|| {
                format!("an S3 location needs the environment variable {name}, without white space")
            })
        };
        Ok(builder
            .with_access_key_id(read_key("MESA_S3_ACCESS_KEY_ID")?)
            .with_secret_access_key(read_key("MESA_S3_SECRET_ACCESS_KEY")?))
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use super::*;

    const CHAIN_ID: ChainId = ChainId([1; 32]);

    #[test]
    fn a_directory_has_the_errors_that_the_history_store_expects() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("node")).unwrap();
        let mut options = HistoryStoreOptions { location: "../the store #1".into(), ..Default::default() };
        options.resolve_location(&directory.path().join("node"));
        let reader = options.build_config(CHAIN_ID).unwrap().objects;
        assert_eq!(reader.read_object("a/b/1", None).unwrap_err().kind(), ErrorKind::Other);

        let writer =
            HistoryStoreOptions { is_writer: true, ..options }.build_config(CHAIN_ID).unwrap().objects;
        assert!(writer.list_names("a").unwrap().is_empty());
        for name in ["a/b/1", "a/b/2", "a/bc"] {
            writer.create_object(name, "content".into()).unwrap();
        }
        assert_eq!(
            writer.create_object("a/bc", "other".into()).unwrap_err().kind(),
            ErrorKind::AlreadyExists
        );
        assert_eq!(reader.read_object("a/bc", Some(3..6)).unwrap(), "ten");
        for range in [3..8, 7..9] {
            assert_eq!(reader.read_object("a/bc", Some(range)).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        }
        assert_eq!(reader.list_names("a").unwrap(), ["b", "bc"]);
        writer.remove_objects("a/b").unwrap();
        assert_eq!(reader.list_names("a").unwrap(), ["bc"]);
        assert_eq!(reader.read_object("a/b/1", Some(0..1)).unwrap_err().kind(), ErrorKind::NotFound);
    }

    #[test]
    fn a_symbolic_link_is_resolved_again_after_the_start() {
        let directory = tempfile::tempdir().unwrap();
        let open_objects = |name: &str, is_writer| {
            let location = directory.path().join(name).display().to_string();
            HistoryStoreOptions { location, is_writer, ..Default::default() }
                .build_config(CHAIN_ID)
                .unwrap()
                .objects
        };
        open_objects("full", true).create_object("a/1", "content".into()).unwrap();
        std::fs::create_dir(directory.path().join("empty")).unwrap();
        let link_path = directory.path().join("link");
        std::os::unix::fs::symlink("empty", &link_path).unwrap();
        let reader = open_objects("link", false);
        assert!(reader.list_names("a").unwrap().is_empty());
        std::fs::remove_file(&link_path).unwrap();
        std::os::unix::fs::symlink("full", &link_path).unwrap();
        assert_eq!(reader.list_names("a").unwrap(), ["1"]);
        assert_eq!(reader.read_object("a/1", Some(3..6)).unwrap(), "ten");
    }

    #[test]
    fn a_resolved_location_is_valid_in_another_directory() {
        let mut options = HistoryStoreOptions::default();
        ["validator-0", "gateway-0"]
            .into_iter()
            .for_each(|directory| options.resolve_location(directory.as_ref()));
        assert_eq!(
            Path::new(&options.location),
            std::env::current_dir().unwrap().join("validator-0/history-store")
        );
    }

    #[test]
    fn invalid_options_are_refused() {
        for (location, endpoint, expected) in [
            ("gs://bucket", None, "expected a directory or s3://"),
            ("s3://", None, "the bucket is \"\""),
            ("bucket", Some("a URL"), "endpoint is set"),
            ("s3://bucket", Some("no URL"), "expected an https://"),
        ] {
            let options = HistoryStoreOptions {
                location: location.into(),
                endpoint: endpoint.map(String::from),
                ..Default::default()
            };
            let error = format!("{:#}", options.build_config(CHAIN_ID).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
