//! A TUN device that returns each packet with its addresses swapped, which leaves the checksums valid.
//!
//! A connection to `10.9.R.(2 + L)` therefore reaches a local listener on `0.0.0.0` with a round trip of R ms, and
//! loses L of 1,000 packets in each direction.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::ensure;

const POLL_INTERVAL: Duration = Duration::from_micros(100);
/// One thread reflects about 70,000 packets a second.
const QUEUE_COUNT: usize = 4;
const SETUP_SCRIPT: &str = "ip link set lo up && ip address add 10.9.0.1/16 dev tun0 && ip link set tun0 up mtu 1500 txqueuelen 10000";

fn open_queue() -> anyhow::Result<File> {
    let device =
        File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: an `ifreq` of zeros is valid, and it outlives the call.
    let result = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as i16;
        request.ifr_name[..4].copy_from_slice(&b"tun0".map(|byte| byte as libc::c_char));
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request)
    };
    ensure!(result == 0, "TUNSETIFF failed: {}", std::io::Error::last_os_error());
    Ok(device)
}

/// Creates the device, and starts a thread for each of its queues.
pub fn start_reflector() -> anyhow::Result<()> {
    for _ in 0..QUEUE_COUNT {
        let device = open_queue()?;
        std::thread::spawn(|| reflect_packets(device));
    }
    ensure!(Command::new("sh").args(["-c", SETUP_SCRIPT]).status()?.success(), "configuring tun0 failed");
    Ok(())
}

fn reflect_packets(mut device: File) {
    let (mut queue, mut buffer) = (BinaryHeap::new(), [0; 2_048]);
    loop {
        std::thread::sleep(POLL_INTERVAL);
        while let Ok(length) = device.read(&mut buffer) {
            let (is_ipv4, round_trip_ms, loss_count) =
                (buffer[0] >> 4 == 4, buffer[18], buffer[19].saturating_sub(2));
            if is_ipv4 && !rand::random_ratio(loss_count.into(), 1_000) {
                buffer[12..20].rotate_left(4);
                let arrival_time = Instant::now() + Duration::from_millis(round_trip_ms.into()) / 2;
                queue.push(Reverse((arrival_time, buffer[..length].to_vec())));
            }
        }
        while let Some(Reverse((arrival_time, packet))) = queue.peek()
            && *arrival_time <= Instant::now()
        {
            device.write_all(packet).expect("the device is up");
            queue.pop();
        }
    }
}
