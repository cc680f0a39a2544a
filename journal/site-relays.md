# One copy of a batch per link

## Problem

Each origin sent each batch to all 39 peers, so a transaction crossed each link between sites eight times: about 5,400 bytes between sites, or 13 Gbit/s at 300,000 tx/s.
[Earlier relays](socket-writes.md#fewer-writes) tried to save socket writes by waiting for several batches, and lost. These save only bytes, and wait for nothing.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where a relay runs | In the mempool, as the signed relays of long lanes do. Each batch wakes that thread, and consensus messages cannot share its writes | On the I/O thread that read the frame, below all protocols. [Detours](detours.md) use the same envelope |
| How a target authenticates the origin | A signature: 57 us for each of 3,200 batches a second, 0.18 cores on every validator | One BLAKE3 hash of the frames, and a 16-byte MAC per target |
| Where the keys come from | A key agreement, which would also work across a cut from the start | Secrets in the reports on the TLS connection. Only a process that a peer has accepted can then reach it, which keeps the refusal of a second process |
| Which relay | A new one per batch. With 13 liars, a third of the copies would be lost for ever | One per origin and site until it fails, spread evenly. A failed one comes last |
| How a failure is found | By the leader's requests, which do not name the relay | Each target acknowledges each envelope with its age. The report also echoes our last one, which shows how far the direct connection had got, so no clocks are compared |
| Whose verdict counts | The median target's | Each target's own, for its own route only. A lying target gets direct copies, and cannot frame a relay |

These were decided by reasoning.

## Predictions

`mesa-simulator predict --sites docs/sites.json --processor avx512 --contention 1 --seconds 4`, one seed each. Healthy adds `--slow 0 --starved 0`. Latencies are the worst site's p50 / p99 in ms.

| Machines and load | Direct | Site relays | Bytes between sites per transaction |
| --- | --- | --- | --- |
| Healthy, 100,000 tx/s | 71 / 86 | 70 / 85 | 5,089 against 1,099 |
| The same with one origin per site and batches every 4 ms | | 68 / 81 | 1,189 |
| 5 slow and 2 starved, 100,000 tx/s | 73 / 127 | 72 / 144 | 5,065 against 1,325 |
| The same at 300,000 tx/s | 87 / 293 | 83 / 274 | 4,697 against 1,073 |

The last two rows' p99 is that of the starved machines' own clients. The other three sites had 76 to 85 with both routes at 100,000 tx/s, and 106 to 110 against 104 to 120 at 300,000.
Socket writes rise by 1 to 2%. The relay's hop costs nothing, because the leaders get their own copy, and the proposal reaches the others later than the batch does.

With 13 relays that drop everything, the first half second had a p99 of 228, and the later ones 81 to 97. The bytes rose to about 1,500.

## On real machines

40 validators of 8 vCPUs in five sites, with the reference workload at 100,000 tx/s. Each row is **one run of 15 s** on shared hosts, with ten load hosts.

| Route | Each load host's p99, in ms | Each host's median second | Bytes between sites per transaction |
| --- | --- | --- | --- |
| Direct | 86 to 125 | 84 to 114 | 5,807 |
| **Site relays** | 87 to 132 | 87 to 122 | 1,719 |
| One origin per site, direct | 87 to 119 | 84 to 118 | 6,372 |
| One origin per site, with site relays | 156 to 266 | 90 to 106 | 2,039 |

The last row had two slow seconds and the most starved validator. The relays' median host was about 5 ms slower than with direct copies, which single runs cannot resolve. One origin per site gained nothing, and gives one lane a fifth of the load, so it is not the default.
The simulator predicted 1,100 bytes. By subtraction, about 750 of the measured ones do not grow with the load, which would give 1,200 at 300,000 tx/s. That rate was not measured.

**Relays fail when the validators are overloaded.** In three runs above the capacity, they were avoided 6,400 to 8,100 times, against 200 at 100,000 tx/s, and the bytes per confirmed transaction were 3,300 to 4,700. A simulation with twelve slow or starved machines on busy hosts also had 3,700, at a p99 of 330 ms against 399 without relays.

## What failed

**Packet loss.** With 1% loss, relays had 96 / 139 against 81 / 121. A lost packet now delays a whole site for a round trip, where another member used to supply the batch. Replacing the relay does not help, since the next one has the same link.
A site now gets direct copies for 20 s once three of its relays have failed within 3 s. After 2 s, the half seconds then had 82 / 112 to 129, and one 164.

## What a relay can still do

A relay that drops a batch makes its site request it from the leader. If those validators and the liars have over 1/3 of the stake in two of that leader's windows, it [suspects the lane](faulty-origins.md), and names its batches a round trip later.
13 liars could already cause that with one late honest validator, and a relay gets one attempt of about 100 ms before the origin moves on. No simulated run showed it, but their liars served the site's requests, and sent no false ones.

The signed relays of long lanes remain for networks of one site, and for peers of 0.5.0. The envelope could replace them once no such peer is left.
