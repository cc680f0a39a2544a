# Running the benchmark on real hosts

## Problem

Every run on 40 machines had its own scripts, without TLS or tokens, and most checked no outcome. The table of where the time goes needed a patched build on one machine. The test machines share no file system, and can only be given one shell command each, of at most ten minutes. About 1 MB per host comes back.

## Decisions

- **Phases, not a coordinator.** [`run.py`](../deploy/benchmark/run.py) does one host's part and exits, so anything that runs a command can drive it. A long phase continues in the background, and its command can be repeated.
- **Identities from a second genesis.** Gateways and load hosts need participant keys that the validators list, and certificates for their names. A test network of all hosts with the same seed, which never runs, yields both. One shared key would have made all gateways share one token's limits.
- **The load hosts read the validators' metrics**, so the breakdown is that of `mesa bench`, written once. Only the kernel's counters are read in Python.
- **Means per validator, not times per block.** The latter needed a patch and one clock. The table therefore shows slow machines, and understates a tail that moves between machines.

## Checking every outcome

The clients' outcomes are on ten machines, and the replay is on another.

| Option | Result |
| --- | --- |
| Each load host replays the chain | Not built. 200M wallets take about 21 GB and two cores beside the generator, which then sends late |
| Both sides report a digest per shard and range of slots | Not built. It needs no transfer, but one transaction that executed without an answer makes its range unverifiable, and overload and faults produce those |
| **The checker serves its outcomes as a file** | Chosen. It is exact. 30 minutes at 300,000 tx/s make 8.6 GB, which each load host downloads after the last load |

The checker now starts its download before it loads the genesis, because validators with 60 s of history could prune the first blocks meanwhile.

## Rehearsal

`deploy/benchmark/rehearse` ran four validators, three gateways, two load hosts and the checker in network namespaces on one machine, with 20,000 wallets at 2,000 tx/s. A run of 400 s checked 813,545 outcomes. One of 40 s with 500 blocks of history pruned on validators and gateways, checked 93,048, and left at most 124 kB per host. **The script has not run on real hosts or with a large state.**

## Cut and slow links

`--local 5 --sites docs/sites.json --rate 3000`, with the fault from second 4 to 8, one run each. Each second's p99 rose from 66 to 76 ms to 196 to 291 under `site-cut:0-1`, and to 153 to 261 under `slow-link:0-1:1`. Real machines had 215 to 313 with that link cut. The runs sent 1,479 and 1,666 bytes per transaction between sites.
