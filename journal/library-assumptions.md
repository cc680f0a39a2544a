# What the code assumes about its libraries and the operating system

## Problem

Several safety arguments end at a library call or a system call. Each assumption was listed
and checked against the locked crate's source or against `manpages-dev` 6.03. Two were false.

## False assumptions

### A sum of valid BLS shares is valid

The collector verifies a sum of shares and bisects if that fails, until it has dropped an invalid share. `blst` 0.3.17
refuses a public key at infinity (`BLST_PK_IS_INFINITY` in `aggregate.c`), and a sum of keys can be that point. Three
validators that register the secret keys `a`, `b` and `-(a + b)` have valid proofs of possession. Their TIMEOUT shares
form one group whose sum is refused although both halves verify. By reading, `Collector::aggregate` then drops nothing and
repeats forever on every honest validator; the refusal was reproduced in a unit test, the loop was not run.

| Option | Verdict |
| --- | --- |
| Refuse such keys at genesis | That is a subset-sum search |
| End the loop when it makes no progress | The group's stake is lost, and the overlay's bisection needs the same case |
| Accept a key at infinity with exactly the signature at infinity | Chosen. A sum that includes an honest key cancels only for someone who knows that key's secret, so no quorum's verdict changes, and the auditor needs no change |

### The WebSocket library buffers only what the server writes

`tungstenite` 0.29 queues a Pong for each Ping that it reads, and `max_write_buffer_size` defaults to `usize::MAX`. The
server's outbox limit never saw those bytes. One loopback client that sent 200 MB of Pings and read nothing took a
one-validator cluster from 47 MB to 441 MB resident in 1.0 s (dev profile, shared 32-core machine). Each Ping now
puts an empty message in the outbox, so the backlog limit and the write timeout cover the Pongs.

## Files

| Assumption | Source | Result |
| --- | --- | --- |
| `fdatasync` also persists a new file length | fsync(2) | Holds |
| A new or renamed file needs an fsync of its directory | fsync(2) | Holds. `NamedFile::publish`, key files and the payout journal do it. Result and statement files do not; a rerun rebuilds them |
| `rename` replaces atomically | rename(2) | Holds for other processes. The page promises nothing about a crash, so the content is synced first |
| `O_DIRECT` is not durable by itself | open(2) | Holds; every log append is followed by `fdatasync`. `F_SETFL` may set it (fcntl(2)) |
| `sync_file_range` only paces writes | sync_file_range(2): no metadata, no device cache flush | Holds; durability comes from a later `fdatasync`. It can consume an I/O error, which `write_back` returns |
| A failed `fdatasync` must not be retried | fsync(2) | The log's error is permanent, and the process exits |
| The directory lock ends with the process, and at the `exec` after a state sync | `File::try_lock` is `flock`, which belongs to the open file description (flock(2)) | Holds, because `std` opens files with `O_CLOEXEC`. The state sync test depends on it |
| A nice value belongs to one thread | getpriority(2) | Holds on Linux only. Elsewhere `threads.rs` would lower the whole process |

Two assumptions cannot be checked against a document:

- A device writes a 512-byte sector whole or not at all, and an interrupted write damages no other sector. An append rewrites
  the last partial 4 KiB block, as the page cache would. A device that breaks this damages a synced batch, which the scan reports
  as damage if the watermark or a later batch survives.
- Pages that are written again after a failed `fdatasync` reach the device with the next successful one. A start
  [relies on that](bugs/failed-sync-trusted-after-restart.md).

## TLS (`rustls` 0.23.49)

| Assumption | Source | Result |
| --- | --- | --- |
| A client without a key is refused | `client_auth_mandatory` defaults to `offer_client_auth`, which is true (`verify.rs`) | Holds; `identify_peer` checks again |
| The peer proves possession of the pinned key | `verify_tls13_signature_with_raw_key` verifies against the presented key (`webpki/verify.rs`) | Holds. The verifier accepts any genesis key, so the dialer also compares the validator id |
| No resumption or early data bypasses that | `max_early_data_size` is 0 by default; the code disables tickets and resumption | Holds |
| One Ed25519 key may sign both TLS and consensus messages | A TLS message is 64 spaces, 34 bytes of context and a hash (`tls13/mod.rs`); a Mesa message is 38 bytes | Holds: no message is both |
| A long-lived connection rekeys by itself | AES-GCM has a limit of 2^24 records, at which TLS 1.3 refreshes its keys (`common_state.rs`) | Holds |
| `read_tls` fails while plaintext is unread | `conn.rs` | Holds; `read_frames` drains after each call |
| A short read has drained the socket | `mio` asks for reads until `WouldBlock`; epoll(7) allows a short read for stream sockets | Holds on Linux only |

## Signatures

| Assumption | Source | Result |
| --- | --- | --- |
| A batch and a single check agree | `ed25519-zebra` 5.0.1 multiplies by the cofactor in both (`batch.rs`, `verification_key.rs`). `commonware-cryptography-curve25519` 2026.10.0 documents ZIP-215 for both (`signing.rs`) | Holds |
| Batch weights are unpredictable | All three verifiers draw from `rand::rng()`, which is a `CryptoRng` | Holds |
| An empty batch | Commonware returns false | The auditor batches only 4 or more |
| `mesa --version` names the auditor's arithmetic | The library selects AVX-512 on F, VL and IFMA (`curve/avx512.rs`), and does not report it | The condition is repeated, and the version is pinned |

## Decoding and HTTP

| Assumption | Source | Result |
| --- | --- | --- |
| A claimed length allocates little | `borsh` 1.9 reserves at most 4 KiB for a list, and 1 MiB for bytes (`de/hint.rs`, `de/mod.rs`) | Holds. No peer message type is recursive |
| Trailing bytes are an error | `borsh::from_slice` | Holds |
| Nested JSON cannot overflow the stack | `serde_json` stops at depth 128 | Holds |
| A frame's length is checked before it is buffered | `tungstenite` compares it with `max_frame_size` first; the server sets 1 MiB for frames and messages | Holds |
| Request heads are bounded | `hyper` 1.13 buffers at most 408 KiB, and has a read timeout only when given a timer | The RPC listener sets both the timer and a connection limit. The monitoring port used `axum::serve`, which has no connection limit, and now shares that listener |
| Option 15 of mimalloc is `purge_delay` | `mimalloc.h` of both bundled versions in `libmimalloc-sys` 0.1.49 | Holds; check it after an upgrade |
| `prometheus-client` merges a family across sub-registries | `encoding/text.rs` | It repeats `HELP` and `TYPE`, so the exporter removes the repeats |
