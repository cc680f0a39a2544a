# Monitoring

## Problem

An operator must see why a validator is not ready, without any cost per transaction and without exposing submission on
a second port.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where metrics live | Counters that each thread updates; a registry built at each scrape from the existing status structs | At each scrape. Only the stage histograms are updated as blocks pass |
| Readiness | The RPC server's three states; more states for operators | Six. With three, a validator that had lost its quorum reported `ready` forever, so `stalled` was added. RPC still accepts its transactions, because they apply once the quorum returns |
| Liveness | Always 200; the age of the consensus thread's status | The age. A halt or a lost quorum must not cause a restart, and a blocked thread should |
| Lookups on the page | CORS on the RPC port; the whole API on the monitoring port; six read methods | Six read methods, through the RPC dispatcher. The RPC port need not be reachable from the browser |
| systemd watchdog | On; off | Off. After a state sync the process loads a snapshot with no thread to feed it |
| When `READY=1` is sent | When the ports open; when the validator is ready or halted | The latter, so that `systemctl restart` paces a rolling upgrade |

## Measurements

`curl -w '%{time_total}' 127.0.0.1:PORT/metrics` on an idle cluster of 4 (dev profile, shared 32-core machine, loopback):
3.0, 1.1 and 1.4 ms for 32.6 kB.

Prometheus 2.42 scraped that cluster, and every dashboard query returned series. The dashboard was not opened in Grafana.
The unit passed `systemd-analyze verify` apart from the uninstalled binary, and the notifications are tested on a socket,
but it was not run under systemd.

## Wrong guesses

- `Histogram::sum` and `count` exist only under a test feature, so the page's latency comes from two more atomics per stage.
- The status is published every 100 ms, so the page first showed a current slot below the confirmed one.
- `promtool check metrics` parses only the older text format, and refuses OpenMetrics' `info` type. The server accepts it.
