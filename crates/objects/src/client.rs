//! Runs the library's asynchronous calls for the blocking threads of the chain store.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Handle, Runtime};

/// For a page, which a client waits for.
pub(crate) const RANGE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the threads that a hung file system can occupy.
const MAX_BLOCKING_THREADS: usize = 64;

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

fn convert_error(error: Error) -> io::Error {
    let kind = match error {
        Error::NotFound { .. } => ErrorKind::NotFound,
        Error::AlreadyExists { .. } => ErrorKind::AlreadyExists,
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
                Err(Error::Generic { .. }) if store.head(&path).await?.size < range.end => Ok(Bytes::new()),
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
