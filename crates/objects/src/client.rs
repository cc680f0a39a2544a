//! Runs the library's asynchronous calls for the blocking threads of the chain store.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Handle, Runtime};

/// For a page, which a client waits for.
pub(crate) const RANGE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the threads that a hung file system can occupy.
const MAX_BLOCKING_THREADS: usize = 64;
/// S3 throttles each prefix separately, so other requests can succeed meanwhile.
const TEMPORARY_STATUSES: [&str; 5] = ["408", "429", "502", "503", "504"];

pub(crate) type SharedStore = Arc<dyn ObjectStore>;
/// It may block.
pub(crate) type StoreOpener = Arc<dyn Fn() -> io::Result<SharedStore> + Send + Sync>;

pub(crate) struct BlockingClient {
    open_store: StoreOpener,
    /// The last result of `open_store`.
    store: Arc<Mutex<Option<SharedStore>>>,
    /// `None` only during the drop.
    runtime: Option<Runtime>,
}

/// Whether a server or its proxy has throttled the request or could not be reached, which is no evidence of damage.
fn is_temporary_failure(error: &Error) -> bool {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    causes.any(|cause| match cause.downcast_ref::<HttpError>() {
        Some(error) => matches!(error.kind(), HttpErrorKind::Connect | HttpErrorKind::Timeout),
        // The library exposes the status only in this message.
        None => cause
            .to_string()
            .strip_prefix("Server returned non-2xx status code: ")
            .is_some_and(|text| TEMPORARY_STATUSES.iter().any(|status| text.starts_with(status))),
    })
}

/// Only [`ErrorKind::Other`] can count as damage to the object, if it persists.
fn convert_error(error: Error) -> io::Error {
    let kind = match error {
        Error::NotFound { .. } => ErrorKind::NotFound,
        Error::AlreadyExists { .. } => ErrorKind::AlreadyExists,
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => ErrorKind::PermissionDenied,
        _ if is_temporary_failure(&error) => ErrorKind::ResourceBusy,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, error)
}

impl BlockingClient {
    /// Each request but those for pages calls `open_store`, so a directory's symbolic links are resolved at every poll.
    pub fn new(open_store: StoreOpener) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .thread_name("storage-objects")
            .enable_all()
            .build()?;
        Ok(Self { open_store, store: Arc::default(), runtime: Some(runtime) })
    }

    fn run_request<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        name: &str,
        timeout: Duration,
        request: impl FnOnce(SharedStore, Path) -> F + Send + 'static,
    ) -> io::Result<T> {
        let (open_store, store, path) = (self.open_store.clone(), self.store.clone(), Path::from(name));
        let request = async move {
            let lock_store = || store.lock().expect("no holder panics");
            let last_store = lock_store().clone().filter(|_| timeout == RANGE_TIMEOUT);
            let opened = match last_store {
                Some(opened) => opened,
                None => {
                    let opened = tokio::task::spawn_blocking(move || open_store()).await??;
                    lock_store().insert(opened).clone()
                }
            };
            request(opened, path).await.map_err(convert_error)
        };
        let request = async move { tokio::time::timeout(timeout, request).await? };
        let runtime = self.runtime.as_ref().expect("it is not dropped");
        // This saves two thread switches, but would panic on a thread of another runtime.
        if Handle::try_current().is_err() {
            return runtime.block_on(request);
        }
        let (sender, receiver) = std::sync::mpsc::sync_channel(1);
        runtime.spawn(async move { sender.send(request.await) });
        receiver.recv().map_err(io::Error::other)?
    }
}

impl mesa_storage::ObjectStore for BlockingClient {
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let Some(range) = range else {
            return self.run_request(name, REQUEST_TIMEOUT, async |store, path| {
                store.get(&path).await?.bytes().await
            });
        };
        let length = range.end - range.start;
        let bytes = self.run_request(name, RANGE_TIMEOUT, move |store, path| async move {
            match store.get_range(&path, range.clone()).await {
                // The library has no error kind for a range that starts beyond the end.
                Err(error @ Error::Generic { .. })
                    if !is_temporary_failure(&error) && store.head(&path).await?.size < range.end =>
                {
                    Ok(Bytes::new())
                }
                result => result,
            }
        })?;
        if bytes.len() as u64 == length { Ok(bytes) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }

    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.run_request(name, REQUEST_TIMEOUT, |store, path| async move {
            store.put_opts(&path, bytes.into(), PutMode::Create.into()).await.map(drop)
        })
    }

    fn list_names(&self, prefix: &str) -> io::Result<Vec<String>> {
        let list = self.run_request(prefix, REQUEST_TIMEOUT, async |store, path| {
            store.list_with_delimiter(Some(&path)).await
        })?;
        let paths = list.common_prefixes.iter().chain(list.objects.iter().map(|object| &object.location));
        Ok(paths.filter_map(Path::filename).map(String::from).collect())
    }

    fn remove_objects(&self, prefix: &str) -> io::Result<()> {
        self.run_request(prefix, REQUEST_TIMEOUT, async |store, path| {
            let mut results =
                store.delete_stream(store.list(Some(&path)).map_ok(|object| object.location).boxed());
            while let Some(result) = results.next().await {
                // Another writer may have removed it.
                if !matches!(result, Err(Error::NotFound { .. })) {
                    result?;
                }
            }
            Ok(())
        })
    }
}

impl std::fmt::Debug for BlockingClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BlockingClient").finish_non_exhaustive()
    }
}

/// It does not wait for a hung file system.
impl Drop for BlockingClient {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use mesa_storage::ObjectStore;
    use object_store::RetryConfig;
    use object_store::aws::AmazonS3Builder;

    use super::*;

    #[test]
    fn throttling_and_denied_access_are_no_evidence_of_damage() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let store = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name("bucket")
            .with_access_key_id("dummy")
            .with_secret_access_key("dummy")
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let store: SharedStore = Arc::new(store.build().unwrap());
        let client = BlockingClient::new(Arc::new(move || Ok(store.clone()))).unwrap();
        // The name of an object is the status of its response.
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map_while(Result::ok) {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let status = &lines[0].split_once("/bucket/").unwrap().1[..3];
                write!(stream, "HTTP/1.1 {status} X\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                    .unwrap();
            }
        });
        let temporary = TEMPORARY_STATUSES.map(|status| (status, ErrorKind::ResourceBusy));
        for (status, expected) in
            temporary.into_iter().chain([("403", ErrorKind::PermissionDenied), ("500", ErrorKind::Other)])
        {
            assert_eq!(client.read_object(status, None).unwrap_err().kind(), expected, "{status}");
        }
    }
}
