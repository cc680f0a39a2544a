//! Runs the requests to a directory in a child process, the **worker**.
//!
//! A thread that waits for a hung disk cannot be killed. In the node's own process it would block the restart, and keep the
//! ports and the lock of the data directory.

use std::collections::HashMap;
use std::io::{self, BufReader, ErrorKind, Write};
use std::ops::Range;
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_storage::ObjectStore;
use mesa_types::ChainId;
use parking_lot::Mutex;

use crate::HistoryStoreOptions;
use crate::client::{RANGE_TIMEOUT, REQUEST_TIMEOUT};

/// The worker applies the timeouts of the requests. The node waits this much longer, which covers a worker that is paused.
const REPLY_MARGIN: Duration = Duration::from_secs(5);
/// The kinds that callers distinguish. The first stands for all others.
const ERROR_KINDS: [ErrorKind; 5] = [
    ErrorKind::Other,
    ErrorKind::NotFound,
    ErrorKind::AlreadyExists,
    ErrorKind::UnexpectedEof,
    ErrorKind::TimedOut,
];

/// Returns a command that calls [`run_worker`].
type CommandBuilder = fn() -> io::Result<Command>;

pub(crate) static COMMAND_BUILDER: OnceLock<CommandBuilder> = OnceLock::new();

/// Makes [`HistoryStoreOptions::build_isolated_config`] start the command of `build_command`, which must call [`run_worker`].
pub fn set_worker_command(build_command: CommandBuilder) {
    COMMAND_BUILDER.get_or_init(|| build_command);
}

/// The first message to a worker: the store's `location`, `is_writer` and the chain.
pub(crate) type WorkerSettings = (String, bool, ChainId);

#[derive(BorshSerialize, BorshDeserialize)]
enum Request {
    Read(Option<Range<u64>>),
    Create(Vec<u8>),
    List,
    Remove,
}

/// The content or the encoded names, or else an index of [`ERROR_KINDS`] and a message.
type Reply = Result<Vec<u8>, (u8, String)>;

fn write_message(output: &mut impl Write, message: &impl BorshSerialize) -> io::Result<()> {
    output.write_all(&borsh::to_vec(message)?).and_then(|()| output.flush())
}

/// Answers the requests on the standard input, until the node closes it.
pub fn run_worker() -> anyhow::Result<()> {
    let mut input = io::stdin().lock();
    let (location, is_writer, chain_id) = WorkerSettings::deserialize_reader(&mut input)?;
    let objects =
        HistoryStoreOptions { location, is_writer, ..Default::default() }.build_config(chain_id)?.objects;
    while let Ok((id, name, request)) = <(u64, String, Request)>::deserialize_reader(&mut input) {
        let objects = objects.clone();
        // A thread of the node waits for each of these, which bounds their number.
        std::thread::Builder::new().spawn(move || {
            let result = match request {
                Request::Read(range) => objects.read_object(&name, range).map(Vec::from),
                Request::Create(bytes) => objects.create_object(&name, bytes.into()).map(|()| Vec::new()),
                Request::List => objects.list_names(&name).and_then(|names| borsh::to_vec(&names)),
                Request::Remove => objects.remove_objects(&name).map(|()| Vec::new()),
            };
            let reply: Reply = result.map_err(|error| {
                (
                    ERROR_KINDS.iter().position(|kind| *kind == error.kind()).unwrap_or(0) as u8,
                    error.to_string(),
                )
            });
            write_message(&mut io::stdout().lock(), &(id, reply))
        })?;
    }
    Ok(())
}

/// One running worker.
#[derive(Debug)]
struct Connection {
    input: ChildStdin,
    next_id: u64,
    /// By the id of their requests.
    waiters: Arc<Mutex<HashMap<u64, SyncSender<Reply>>>>,
}

#[derive(Debug)]
pub(crate) struct WorkerClient {
    build_command: CommandBuilder,
    settings: WorkerSettings,
    /// The first request starts the worker, and so does the next one after its end.
    connection: Mutex<Option<Connection>>,
}

impl WorkerClient {
    pub fn new(build_command: CommandBuilder, settings: WorkerSettings) -> Self {
        Self { build_command, settings, connection: Mutex::default() }
    }

    fn start_worker(&self) -> io::Result<Connection> {
        let mut child = (self.build_command)()?
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
        let mut connection = Connection { input, next_id: 0, waiters: Arc::default() };
        let (waiters, mut output) = (connection.waiters.clone(), BufReader::new(output));
        std::thread::Builder::new().name("storage-replies".into()).spawn(move || {
            while let Ok((id, reply)) = <(u64, Reply)>::deserialize_reader(&mut output) {
                if let Some(waiter) = waiters.lock().remove(&id) {
                    let _ = waiter.send(reply);
                }
            }
            waiters.lock().clear();
            child.wait()
        })?;
        write_message(&mut connection.input, &self.settings)?;
        Ok(connection)
    }

    /// A failure of the worker is no evidence of a damaged object, so its kind is never [`ErrorKind::Other`].
    fn run_request(&self, name: &str, request: Request) -> io::Result<Vec<u8>> {
        let describe_failure = |reason: &dyn std::fmt::Display| {
            io::Error::new(ErrorKind::BrokenPipe, format!("the store's worker process has failed: {reason}"))
        };
        let is_range_read = matches!(request, Request::Read(Some(_)));
        let timeout = REPLY_MARGIN + if is_range_read { RANGE_TIMEOUT } else { REQUEST_TIMEOUT };
        let mut guard = self.connection.try_lock_for(timeout).ok_or(ErrorKind::TimedOut)?;
        let started = guard.take().map_or_else(|| self.start_worker(), Ok);
        let mut connection = started.map_err(|error| describe_failure(&error))?;
        let ((sender, receiver), id, waiters) =
            (sync_channel(1), connection.next_id, connection.waiters.clone());
        connection.next_id += 1;
        waiters.lock().insert(id, sender);
        write_message(&mut connection.input, &(id, name, request))
            .map_err(|error| describe_failure(&error))?;
        *guard = Some(connection);
        drop(guard);
        let reply = receiver.recv_timeout(timeout);
        waiters.lock().remove(&id);
        let reply = reply.map_err(|error| describe_failure(&error))?;
        reply.map_err(|(index, message)| io::Error::new(ERROR_KINDS[usize::from(index)], message))
    }
}

impl ObjectStore for WorkerClient {
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.run_request(name, Request::Read(range)).map(Bytes::from)
    }

    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.run_request(name, Request::Create(bytes.into())).map(drop)
    }

    fn list_names(&self, prefix: &str) -> io::Result<Vec<String>> {
        borsh::from_slice(&self.run_request(prefix, Request::List)?)
    }

    fn remove_objects(&self, prefix: &str) -> io::Result<()> {
        self.run_request(prefix, Request::Remove).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Instant;

    use super::*;

    /// The worker never replies, and ends with its input.
    fn build_unresponsive_command() -> io::Result<Command> {
        let mut command = Command::new("sh");
        command.args(["-c", "while read -r line; do :; done"]);
        Ok(command)
    }

    fn build_client(build_command: CommandBuilder) -> WorkerClient {
        WorkerClient::new(build_command, (String::new(), false, ChainId([0; 32])))
    }

    #[test]
    fn a_range_read_of_an_unresponsive_worker_has_the_shorter_timeout() {
        let (client, start_time) = (build_client(build_unresponsive_command), Instant::now());
        assert_eq!(client.read_object("object", Some(0..1)).unwrap_err().kind(), ErrorKind::BrokenPipe);
        assert!(start_time.elapsed() < REQUEST_TIMEOUT);
    }

    #[test]
    #[should_panic(expected = "the unresponsive worker was not replaced")]
    fn known_issue_an_unresponsive_store_worker_is_not_replaced() {
        static START_COUNT: AtomicUsize = AtomicUsize::new(0);
        let client = build_client(|| {
            START_COUNT.fetch_add(1, Ordering::Relaxed);
            build_unresponsive_command()
        });
        (0..2).for_each(|_| _ = client.read_object("object", Some(0..1)).unwrap_err());
        assert!(START_COUNT.load(Ordering::Relaxed) > 1, "the unresponsive worker was not replaced");
    }
}
