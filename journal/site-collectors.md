# A collector in each site

## Problem

Across five sites, a transaction crossed six wide-area links: to the leader, in the block, as an ACK, in the certificate, as a vote, and in the confirmation.
Direct broadcast needs four, but it had lost on real machines, where frames cost more than hops ([collectors.md](collectors.md)).

## Options

These are predictions, not real runs: `mesa-simulator predict --sites docs/sites.json --seconds 5`, which has 40 machines, 5 of them slow and 2 starved, at 100,000 tx/s.
Leaders were not yet replaced by substitutes. Each cell has one value per seed, in ms. A write is one or more frames that share a system call.

| Option | p50 | p99 | p50 / p99 if site 0 is lost | Frames / writes per validator and second |
| --- | --- | --- | --- | --- |
| Direct broadcast | 114, 115, 115 | 361, 344, 272 | Not run | 10,100 / 8,350 |
| Three collectors for everyone, without heartbeats or replacements | 100, 99, 101 | 209, 170, 311 | Not run | 6,650 / 5,040 |
| The same with heartbeats, which replace unhealthy collectors | 101, 99, 99 | 327, 201, 188 | 117 / 297, 121 / 367 | 7,670 / 5,370 |
| **One collector per site** | 94, 95, 94 | 207, 188, 196 | 123 / 435, 114 / 290 | 7,870 / 5,500 |
| Two collectors per site | 102, 98 | 328, 193 | 128 / 320, 130 / 398 | 8,770 / not counted |

One collector per site gains 5 to 6 ms of the median for 130 writes per second. These runs show no effect on p99, or during the loss of a site, that exceeds the difference between seeds.

**Wrong guess:** we expected two wide-area hops, about 20 ms. But three collectors that are a third of the list apart already lie in three of the five sites, and the other two sites used the nearest one.

## What the first version got wrong

| Fault | Cause | Fix |
| --- | --- | --- |
| One liar per site could disable nearly all collectors | The collector was the slot modulo the site's size, so validators that disagreed about one member disagreed about most slots | Rendezvous hashing |
| A half-upgraded network would have no common collector | Release ff3b092f sends no heartbeats, and keeps its three collectors | Sites are used only once they form a quorum, and only if there are several |
| A validator without a site depended on the others without one, which liars can join at will | They formed one more group | Every collector serves them |
| Load could dissolve the sites | A peer was nearby by its last 8 round trips, and loaded machines of one site have measured 9 to 21 ms | One short round trip suffices until a restart |

With a withholding collector or a false site claim in each of five sites of five validators, p50 / p99 rose from 66 / 88 to 69 / 97 and 70 / 95.

## What it costs

- A site had one collector instead of three, and [now has two](randomized-switches.md). If they are faulty, they delay their site by a slot. Four faulty ones in a row delay it until the broadcasts of the window's last slot.
- Once a quorum has upgraded, the remaining validators' signatures reach the new collectors only in last slots. The other slots then wait for a quorum of upgraded validators.
