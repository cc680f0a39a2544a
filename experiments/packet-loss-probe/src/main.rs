//! Measures the one-way delay of a lane's batches and of votes on several transports.
//!
//! ```sh
//! sudo unshare --net packet-loss-probe 60           # measures for 60 s
//! sudo unshare --net packet-loss-probe COMMAND...   # only provides the device of `reflector.rs` to COMMAND
//! ```

mod reflector;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// The length and the interval in ms of batches and of votes, between two of 40 validators at 100,000 tx/s.
const FRAME_KINDS: [(usize, u64); 2] = [(3_750, 10), (200, 31)];
const ROUND_TRIPS_MS: [u8; 2] = [20, 38];
const LOSSES_PER_THOUSAND: [u8; 3] = [0, 1, 5];
const WARM_UP_US: u64 = 3_000_000;

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Clone, Copy, Debug)]
enum Variant {
    /// One TCP connection with this congestion control.
    Single(&'static str),
    /// One connection per kind of frame.
    Separate(&'static str),
    /// Every frame on two connections.
    Duplicate(&'static str),
    /// One QUIC stream per frame, with quinn's default of CUBIC.
    Quic,
}

/// The delay of each frame's first copy, by direction, kind and send time.
type Delays = Arc<Mutex<HashMap<(usize, usize, u64), u64>>>;
type FrameSender = UnboundedSender<Vec<u8>>;

fn read_clock_us() -> u64 {
    START_TIME.elapsed().as_micros() as u64
}

async fn receive_frames(stream: impl AsyncRead + Unpin, direction: usize, delays: Delays) -> Result<()> {
    let mut stream = tokio::io::BufReader::new(stream);
    while let Ok(kind) = stream.read_u8().await {
        let send_time = stream.read_u64().await?;
        stream.read_exact(&mut vec![0; FRAME_KINDS[usize::from(kind)].0]).await?;
        delays
            .lock()
            .unwrap()
            .entry((direction, kind.into(), send_time))
            .or_insert(read_clock_us() - send_time);
    }
    Ok(())
}

/// Resets BBR before it enters PROBE_RTT.
async fn restart_bbr(socket: socket2::Socket) -> Result<()> {
    loop {
        tokio::time::sleep(Duration::from_secs(4)).await;
        socket.set_tcp_congestion(b"reno").and(socket.set_tcp_congestion(b"bbr"))?;
    }
}

async fn connect_tcp(host: [u8; 4], congestion_control: &str, delays: &Delays) -> Result<[FrameSender; 2]> {
    let [server, client] = [tokio::net::TcpSocket::new_v4()?, tokio::net::TcpSocket::new_v4()?];
    for socket in [&server, &client].map(socket2::SockRef::from) {
        socket.set_tcp_congestion(congestion_control.trim_start_matches("restarted ").as_bytes())?;
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_thin_linear_timeouts(true)?;
    }
    server.bind(([0; 4], 0).into())?;
    let listener = server.listen(1)?;
    let client = client.connect((host, listener.local_addr()?.port()).into()).await?;
    Ok([(0, client), (1, listener.accept().await?.0)].map(|(direction, stream)| {
        if congestion_control.starts_with("restarted ") {
            tokio::spawn(restart_bbr(
                socket2::SockRef::from(&stream).try_clone().expect("a descriptor is free"),
            ));
        }
        let ((reader, mut writer), (sender, mut frames)) =
            (stream.into_split(), unbounded_channel::<Vec<u8>>());
        tokio::spawn(receive_frames(reader, direction, delays.clone()));
        tokio::spawn(async move {
            while let Some(frame) = frames.recv().await {
                writer.write_all(&frame).await?;
            }
            anyhow::Ok(())
        });
        sender
    }))
}

async fn connect_quic(host: [u8; 4], delays: &Delays) -> Result<[FrameSender; 2]> {
    let identity = rcgen::generate_simple_self_signed(["probe".to_owned()])?;
    let key = quinn::rustls::pki_types::PrivatePkcs8KeyDer::from(identity.key_pair.serialize_der());
    let server_config = quinn::ServerConfig::with_single_cert(vec![identity.cert.der().clone()], key.into())?;
    let mut roots = quinn::rustls::RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let server = quinn::Endpoint::server(server_config, ([0; 4], 0).into())?;
    let address = SocketAddr::from((host, server.local_addr()?.port()));
    let client_config = quinn::ClientConfig::with_root_certificates(roots.into())?;
    let connecting =
        quinn::Endpoint::client(([0; 4], 0).into())?.connect_with(client_config, address, "probe")?;
    let accepted = server.accept().await.context("the endpoint is closed")?.await?;
    Ok([(0, connecting.await?), (1, accepted)].map(|(direction, connection)| {
        let (reader, delays, (sender, mut frames)) =
            (connection.clone(), delays.clone(), unbounded_channel::<Vec<u8>>());
        tokio::spawn(async move {
            while let Ok(stream) = reader.accept_uni().await {
                tokio::spawn(receive_frames(stream, direction, delays.clone()));
            }
        });
        tokio::spawn(async move {
            while let Some(frame) = frames.recv().await {
                connection.open_uni().await?.write_all(&frame).await?;
            }
            anyhow::Ok(())
        });
        sender
    }))
}

/// Returns one row of the result.
async fn measure_link(
    variant: Variant,
    round_trip_ms: u8,
    loss_count: u8,
    end_time_us: u64,
) -> Result<String> {
    let (host, delays) = ([10, 9, round_trip_ms, 2 + loss_count], Delays::default());
    let connections = match variant {
        Variant::Quic => vec![connect_quic(host, &delays).await?],
        Variant::Single(name) => vec![connect_tcp(host, name, &delays).await?],
        Variant::Separate(name) | Variant::Duplicate(name) => {
            vec![connect_tcp(host, name, &delays).await?, connect_tcp(host, name, &delays).await?]
        }
    };
    let mut tasks = tokio::task::JoinSet::new();
    for (direction, kind) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let used =
            if matches!(variant, Variant::Separate(_)) { &connections[kind..=kind] } else { &connections };
        let senders = Vec::from_iter(used.iter().map(|senders| senders[direction].clone()));
        tasks.spawn(async move {
            let ((length, interval_ms), mut sent_count) = (FRAME_KINDS[kind], 0);
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..interval_ms))).await;
            let mut timer = tokio::time::interval(Duration::from_millis(interval_ms));
            while read_clock_us() < end_time_us {
                timer.tick().await;
                let frame = [&[kind as u8][..], &read_clock_us().to_be_bytes(), &vec![0; length]].concat();
                senders.iter().for_each(|sender| sender.send(frame.clone()).expect("the connection is open"));
                sent_count += 1;
            }
            sent_count
        });
    }
    let sent_count: usize = tasks.join_all().await.into_iter().sum();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let delays = delays.lock().unwrap();
    let [batches, votes] = [0, 1].map(|expected_kind| {
        let samples =
            delays.iter().filter(|((_, kind, time), _)| *kind == expected_kind && *time > WARM_UP_US);
        let mut samples = Vec::from_iter(samples.map(|(_, delay_us)| delay_us / 1_000));
        samples.sort_unstable();
        [500, 900, 990, 999].map(|rank| samples[samples.len() * rank / 1_000])
    });
    let missing_count = sent_count - delays.len();
    Ok(format!(
        "{round_trip_ms} ms, 0.{loss_count}%: batches {batches:?}, votes {votes:?}, {missing_count} missing"
    ))
}

fn measure_variant(variant: Variant, end_time_us: u64) -> Result<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tasks = ROUND_TRIPS_MS.map(|round_trip_ms| {
        LOSSES_PER_THOUSAND
            .map(|count| runtime.spawn(measure_link(variant, round_trip_ms, count, end_time_us)))
    });
    let rows = tasks.into_iter().flatten().map(|task| runtime.block_on(task)?).collect::<Result<Vec<_>>>()?;
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    let cpu_time = Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?);
    Ok(format!("{variant:?}, CPU time {cpu_time:.2?}\n  {}", rows.join("\n  ")))
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let first_argument = arguments.first().context("expected a number of seconds or a command")?;
    reflector::start_reflector()?;
    let Ok(seconds) = first_argument.parse::<u64>() else {
        let status = std::process::Command::new(first_argument).args(&arguments[1..]).status()?;
        std::process::exit(status.code().unwrap_or(1));
    };
    use Variant::*;
    let threads =
        [Single("bbr"), Single("restarted bbr"), Single("cubic"), Separate("bbr"), Duplicate("bbr"), Quic]
            .map(|variant| {
                std::thread::spawn(move || measure_variant(variant, WARM_UP_US + seconds * 1_000_000))
            });
    println!("p50, p90, p99 and p99.9 of the one-way delay, in ms");
    for thread in threads {
        println!("{}", thread.join().expect("a measurement does not panic")?);
    }
    Ok(())
}
