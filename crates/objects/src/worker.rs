//! Runs the requests to a directory in a child process, the **worker**.
//!
//! A thread that waits for a hung disk cannot be killed. In the node's own process it would block the restart, and keep the
//! ports and the lock of the data directory.

use std::collections::HashMap;
use std::io::{self, BufReader, ErrorKind, Write};
use std::ops::Range;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_storage::ObjectStore;
use mesa_types::ChainId;
use parking_lot::Mutex;

use crate::HistoryStoreOptions;
use crate::client::{RANGE_TIMEOUT, REQUEST_TIMEOUT};

/// The worker applies the timeouts of the requests. The node waits this much longer, and then replaces the worker.
const REPLY_MARGIN: Duration = Duration::from_secs(5);
/// Bounds the processes, because a killed one ends only when its hung disk answers.
const MAX_WORKER_COUNT: usize = 4;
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

/// One worker's process, which the threads of its pipes share.
#[derive(Debug)]
struct Worker {
    child: Mutex<Child>,
    /// By the id of their requests. It is `None` once the worker is killed.
    waiters: Mutex<Option<HashMap<u64, SyncSender<Reply>>>>,
}

impl Worker {
    /// Kills the process, and fails its open requests.
    fn kill_process(&self) {
        let mut waiters = self.waiters.lock();
        if waiters.take().is_some() {
            let _ = self.child.lock().kill();
        }
    }

    /// Passes each reply in `output` to its waiter, until the process has ended.
    fn forward_replies(&self, output: ChildStdout) {
        let mut output = BufReader::new(output);
        while let Ok((id, reply)) = <(u64, Reply)>::deserialize_reader(&mut output) {
            if let Some(waiter) = self.waiters.lock().as_mut().and_then(|waiters| waiters.remove(&id)) {
                let _ = waiter.send(reply);
            }
        }
        self.kill_process();
        let _ = self.child.lock().wait();
    }
}

/// A worker, whose input ends when this is dropped.
#[derive(Debug)]
struct Connection {
    worker: Arc<Worker>,
    /// The encoded messages for the thread that writes them, because a write to a pipe has no timeout. Each has a waiting
    /// thread, whose timeout kills the worker, so that bounds their number.
    messages: Sender<Vec<u8>>,
    next_id: u64,
}

impl Connection {
    fn start_worker(build_command: CommandBuilder, settings: &WorkerSettings) -> io::Result<Self> {
        let mut child =
            build_command()?.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
        let worker = Arc::new(Worker { child: child.into(), waiters: Some(HashMap::new()).into() });
        let ((messages, receiver), reader) = (channel(), worker.clone());
        let mut queue = std::iter::once(borsh::to_vec(settings)?).chain(receiver);
        spawn_thread("storage-replies", move || reader.forward_replies(output))?;
        spawn_thread("storage-requests", move || _ = queue.try_for_each(|bytes| input.write_all(&bytes)))?;
        Ok(Self { worker, messages, next_id: 0 })
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
}

/// Starts a worker for each of `start_requests`.
fn run_starter(
    build_command: CommandBuilder,
    settings: &WorkerSettings,
    start_requests: Receiver<SyncSender<io::Result<Connection>>>,
) {
    let mut workers = Vec::<Weak<Worker>>::new();
    for sender in start_requests {
        workers.retain(|worker| worker.strong_count() > 0);
        let result = match workers.len() {
            MAX_WORKER_COUNT.. => {
                Err(io::Error::other(format!("{MAX_WORKER_COUNT} killed ones have not ended")))
            }
            _ => Connection::start_worker(build_command, settings),
        };
        workers.extend(result.iter().map(|connection| Arc::downgrade(&connection.worker)));
        let _ = sender.send(result);
    }
}

#[derive(Debug)]
pub(crate) struct WorkerClient {
    /// One thread starts every worker, because a process inherits the priority of that thread.
    start_requests: SyncSender<SyncSender<io::Result<Connection>>>,
    /// The first request starts the worker, and so does the next one after it has ended or missed a timeout.
    connection: Mutex<Option<Connection>>,
    reply_margin: Duration,
}

/// A failure of the worker is no evidence of a damaged object, so its kind is never [`ErrorKind::Other`].
fn describe_failure(reason: impl std::fmt::Display) -> io::Error {
    io::Error::new(ErrorKind::BrokenPipe, format!("the store's worker process has failed: {reason}"))
}

impl WorkerClient {
    /// The workers get the priority of the calling thread.
    pub fn new(build_command: CommandBuilder, settings: WorkerSettings) -> io::Result<Self> {
        let (start_requests, receiver) = sync_channel(0);
        spawn_thread("storage-starter", move || run_starter(build_command, &settings, receiver))?;
        Ok(Self { start_requests, connection: Mutex::default(), reply_margin: REPLY_MARGIN })
    }

    /// Queues the encoded name and request in `body`. Returns the worker that has it, and the receiver of its reply.
    fn send_request(&self, body: &[u8]) -> io::Result<(Arc<Worker>, Receiver<Reply>)> {
        let mut guard = self.connection.lock();
        let connection = match guard.take().filter(|connection| connection.worker.waiters.lock().is_some()) {
            Some(connection) => guard.insert(connection),
            None => {
                let (sender, receiver) = sync_channel(1);
                self.start_requests.send(sender).map_err(describe_failure)?;
                guard.insert(receiver.recv().map_err(describe_failure)?.map_err(describe_failure)?)
            }
        };
        let ((sender, receiver), id) = (sync_channel(1), connection.next_id);
        connection.next_id += 1;
        // If the worker has just ended, `sender` is dropped now, or by the thread of its replies.
        connection.worker.waiters.lock().as_mut().map(|waiters| waiters.insert(id, sender));
        let _ = connection.messages.send([&id.to_le_bytes(), body].concat());
        Ok((connection.worker.clone(), receiver))
    }

    fn run_request(&self, name: &str, request: Request) -> io::Result<Vec<u8>> {
        let is_range_read = matches!(request, Request::Read(Some(_)));
        let timeout = self.reply_margin + if is_range_read { RANGE_TIMEOUT } else { REQUEST_TIMEOUT };
        // A repeated creation could conflict with itself.
        let mut may_repeat = !matches!(request, Request::Create(_));
        let body = borsh::to_vec(&(name, request))?;
        loop {
            let (worker, receiver) = self.send_request(&body)?;
            match receiver.recv_timeout(timeout) {
                Ok(reply) => {
                    return reply.map_err(|(index, message)| {
                        io::Error::new(ERROR_KINDS[usize::from(index)], message)
                    });
                }
                Err(RecvTimeoutError::Disconnected) if may_repeat => may_repeat = false,
                Err(RecvTimeoutError::Disconnected) => return Err(describe_failure("it has ended")),
                Err(RecvTimeoutError::Timeout) => {
                    worker.kill_process();
                    return Err(describe_failure(format!(
                        "it sent no reply within {timeout:?}, and was killed"
                    )));
                }
            }
        }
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

    /// It reads no request, so its input fills.
    const UNRESPONSIVE_SCRIPT: &str = "exec sleep 600";
    /// Once it has the 37 bytes of the settings and a request, it replies `Ok` with no content to the id 0.
    const REPLYING_SCRIPT: &str = r"head -c 38 >/dev/null; printf '\0\0\0\0\0\0\0\0\1\0\0\0\0'";

    fn build_shell_command(script: &str) -> io::Result<Command> {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        Ok(command)
    }

    /// Returns a command with `first_script` once, and then with [`REPLYING_SCRIPT`].
    fn build_next_command(start_count: &AtomicUsize, first_script: &str) -> io::Result<Command> {
        let is_first = start_count.fetch_add(1, Ordering::Relaxed) == 0;
        build_shell_command(if is_first { first_script } else { REPLYING_SCRIPT })
    }

    fn build_client(build_command: CommandBuilder) -> WorkerClient {
        let client = WorkerClient::new(build_command, (String::new(), false, ChainId([0; 32]))).unwrap();
        WorkerClient { reply_margin: Duration::ZERO, ..client }
    }

    #[test]
    fn an_unresponsive_worker_is_replaced_after_the_timeout_of_a_range_read() {
        static START_COUNT: AtomicUsize = AtomicUsize::new(0);
        let client = build_client(|| build_next_command(&START_COUNT, UNRESPONSIVE_SCRIPT));
        let start_time = Instant::now();
        // This request exceeds the capacity of the pipe.
        let (_, receiver) = client.send_request(&[0; 4 << 20]).unwrap();
        assert_eq!(client.read_object("object", Some(0..1)).unwrap_err().kind(), ErrorKind::BrokenPipe);
        assert!(receiver.recv().is_err() && start_time.elapsed() < REQUEST_TIMEOUT);
        assert_eq!(client.read_object("object", None).unwrap(), "");
    }

    #[test]
    fn a_read_is_repeated_once_if_its_worker_ends() {
        static START_COUNT: AtomicUsize = AtomicUsize::new(0);
        let client = build_client(|| build_next_command(&START_COUNT, "head -c 38 >/dev/null"));
        assert_eq!(client.read_object("object", None).unwrap(), "");
        let client = build_client(|| build_shell_command("exit"));
        assert_eq!(client.read_object("object", None).unwrap_err().kind(), ErrorKind::BrokenPipe);
    }

    #[test]
    fn the_killed_workers_that_have_not_ended_are_bounded() {
        let client = build_client(|| build_shell_command(UNRESPONSIVE_SCRIPT));
        let kill_worker =
            || client.send_request(&[]).map(|(worker, _)| worker).inspect(|worker| worker.kill_process());
        // Each reference stands for the thread that waits for the end of a process.
        let workers = Vec::from_iter((0..MAX_WORKER_COUNT).map(|_| kill_worker().unwrap()));
        assert!(kill_worker().unwrap_err().to_string().ends_with("killed ones have not ended"));
        let weak_worker = Arc::downgrade(&workers[0]);
        drop(workers);
        while weak_worker.strong_count() > 0 {
            std::thread::yield_now();
        }
        kill_worker().unwrap();
    }
}
