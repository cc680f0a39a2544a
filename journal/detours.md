# Detours around a cut or slow link

## Problem

With the link between Frankfurt and Paris cut, or limited to 100 Mbit/s, 40 real machines at 100,000 tx/s had a p99 of 198 to 313 ms in every site, although each site still reached a quorum.
A leader in one of the two named batches that the other lacked, and packed none of that site's lanes.

## Design

A detour is a route of the transport, so proposals, batches, ACKs, votes, certificates, pings and repair all take it, and no rule of consensus changes. It uses the envelopes of the [site relays](site-relays.md).

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is measured | One-way delays, which need clocks of equal rate | Round trips. TCP needs both directions, so a one-way cut stops a connection anyway |
| How often | The pings of consensus, which reach a peer every 1.6 s | A report every 40 to 80 ms, which mostly shares another frame's write |
| A relay's cost | Its own claim, with which a liar attracts all traffic | That of its site's median member |
| How acknowledgements return | On the target's own route, whose relay could then frame ours | Through the same relay |
| A batch for a site behind a cut | Two relays, so that it crosses each link once | One relay with a copy per target. It saves a hop, and raises the bytes between sites from 1,100 to 1,600 per transaction |

## Predictions

`mesa-simulator predict --sites docs/sites.json --processor avx512 --contention 1 --slow 0 --starved 0 --limit-link 0 1 MBIT`, from 2 s after the fault, one seed each. The worst site's p99 is 85 ms without a fault.

| Link, at 100,000 tx/s | Worst site's p99 | Route changes |
| --- | --- | --- |
| Cut | 96 | 128, one per direction of each connection |
| 20 Mbit/s | 97 | 128 |
| Cut, and 13 relays drop everything | 101 | 128 |

After 8 s at 20 Mbit/s, the direct routes returned 5 s after the repair, and no second exceeded 103.

## On real machines

One run of 40 validators of 8 vCPUs in five sites, at 100,000 tx/s. These are the seconds' p99 in the sites without a starved host:

| Fault | p99 in ms | 0.5.0's median second |
| --- | --- | --- |
| One link is cut | 96 to 138 | 215 to 313 |
| It carries 100 Mbit/s | 98 to 130 | 198 to 243 |
| A site and one more validator are silent | 102 to 151 | Not run |

The seconds in which a fault began or ended mostly had 190 to 390. Eight load hosts had a longest gap of 267 to 281 ms. The two of one site had 614, against a target of 300, and a p99 of 856 and 1,196 in that second. We did not isolate the cause. Two of the ten load hosts had a median second of 169 and 206 over the whole run, and the worst had seconds of up to 1,450.

## Flapping

A slow link is fast once it is idle, so its round trip cannot show when to return. At 300,000 tx/s on 100 Mbit/s:

| Version | Result |
| --- | --- |
| A trial sends each frame on both routes for 1 s, and a relayed batch once per site | 408 route changes, and over 1% of the transactions were not confirmed. We inferred that the trial passed, and that the leaders' own copies then overloaded the link |
| It sends a batch three times per site | 16 connections whose timers differed passed alone, and failed in the others' trial. Two seconds had a p99 of 332 and 502 |
| It waits until half of its site is ready to try that peer | The 8 connections to one peer passed alone: 190 and 252 |
| **It waits for half of all connections between the two sites** | No change after the first 128, and a p99 of 100 to 124 in each of ten seconds |

## Leaders

S6 already selects leaders by their round trip to a quorum, and its pings take the detour. It keeps the minimum of eight samples per peer, so it follows a cut after about 13 s.
We planned to make that faster, and did not: the cut raises Frankfurt's round trip to the median's, after which all five sites lead, at the same p50 within 3 ms. A validator that no detour reaches is silent, and is replaced as before.

## A site and one more validator

No relay reaches a validator that is down, so at most 3 detours started, and ended again. At 300,000 tx/s, two runs had gaps of 80 and 210 ms. From 0.5 s after the loss, the worst site's half seconds had a p99 of 116 to 131.

## Finalized reads on a detour

A tester ran 7 validators in 3 sites, with 1,000 finalized reads a second on three of them. During a cut or a delay of 150 ms, the relays refused 935 to 4,159 honest envelopes, and 0 to 1,595 of 21,000 reads were missed, against 2,805 to 7,000 without detours.
The limit of 600 frames a second per pair does not count the read rounds. It stays, because at 1,200 five faulty origins, instead of ten, could fill one relay's limit for a target. Coalescing the rounds on a detour is untried.
