# Five attacks on the liveness defenses

The accounting rule, catch-up deadlines, rules approvals and measured deadlines had each been tested against the attack that prompted it.
A second reading looked for what each still leaves unpaid or unbounded. Four of five attacks worked and are fixed; the fifth is a limit.

The tests are in `crates/simulator/tests/simulator/variants.rs`. Figures are virtual time with 40 validators, 16 ms slots, a 3 ms round trip and seed 1 unless stated.
A p99 covers one rotation (2.8 s, 178 blocks), and is about 40 ms without faults.

    cargo test -p mesa-simulator --test simulator variants -- --nocapture

| Attack | Before | After, 1 faulty: p99 | After, 13 faulty: blocks in 1 s, and catch-up after a 1 s outage |
| --- | --- | --- | --- |
| Request flood | 1 faulty: p99 836 ms, 8 missed windows | 38 ms | 62, 350 ms |
| Overlapping aggregates | 13 faulty: p99 3 s, 41 blocks | 38 ms | 62, 350 ms |
| Stalling range servers | 13 faulty: no catch-up within 40 s | 41 ms, with 13 | 62, 350 to 400 ms |
| False approval | 1 faulty, with the approvals from the start: 0 blocks in 7.8 s | 53 ms | 62, 350 ms |
| Marginal leader with full blocks | 1 faulty: p99 122 ms | **122 ms**, not fixed | 45, 1,300 ms |

## Request flood

Requests need no verification, so no account saw them, and the serving rate counts only payload bytes. One range request for empty blocks caused 16 frames for free.
The block server also had one queue of 64 requests, which one peer could keep full, so that every other peer's catch-up was refused (read, not run).

Requests now have an account, at the price of a signature: 125 a second per peer, or 2,000 blocks, which is 32 times the chain's rate.
The block server takes one block from each peer in turn. It has no limit on bytes, so a peer can still use as much bandwidth as it can receive.

## Overlapping aggregates

A valid batch was never charged, on the assumption that it forms a quorum. Colluders claim 27 signers with forged aggregates that each overlap a larger valid one.
The batch of disjoint parts omits the forgeries, is valid, and is verified again for each further share.

- The first version of the attack had no effect (p99 42 ms), although it caused 240 batches per slot. The sum was the same each time, and the authenticator caches verdicts. Each share must change the sum.
- Rejected: marking the parts of a valid batch as verified. BLS errors can cancel, so a later subset could be invalid.
- Rejected: charging a batch to its parts' senders. An attacker could have honest shares charged repeatedly.
- Chosen: when the claims reach a quorum and the selection does not, each part is verified alone and once. With 13 colluders p99 is 51 ms.

## Stalling range servers

Peers were asked in genesis order from the validator's own index. Without a reply only one chunk is outstanding, and its deadline doubles every second expiry.
Thirteen consecutive silent servers therefore take 22 s, and every restart, including that of a state sync, begins at the same peer.

| Servers, after a 3 s outage (850 ms without faults) | Genesis order | Random order, seeds 1 to 3 |
| --- | --- | --- |
| Every third validator, one block after 42 ms | 850 ms | Not run |
| Consecutive, one block after 185 ms | 3,700 ms | 900 to 1,200 ms |
| Consecutive, silent | Over 40 s | 800 to 1,000 ms |

The first guess, that short replies needed a penalty, was wrong. The order is now shuffled with the start's nonce, so k faulty peers in a row have a probability under 3^-k.

## False approval

Every rollout passes through 26 approvals. One validator then announces a 27th and refuses its ACK. Each leader had its own retry timer, so all of them raised and failed in turn.
No block was confirmed in between, so early timeouts switched off and the timeout grew.

| Option | p99, seeds 1 to 3 | Missed windows per rotation |
| --- | --- | --- |
| Raise only after two complete windows | 102 to 103 ms | 15 |
| All leaders wait 15 timeouts after any leader's raise | 135 to 147 ms | 2 |
| The same, and W5 counts a raised block only once it is certified (chosen) | 53 to 74 ms | 1 |

The first row is flattering: that attacker still sent its TIMEOUT, which triggered W6. The second row first measured 69 to 76 ms, because the leader happened not to be an approver and abandoned its own window.
A shared pause lets a faulty leader postpone the activation by failing raises. Each leader's raises therefore count only as often as its own retries are allowed,
so 13 of them, at 3 s each, leave a gap once their retry interval exceeds 39 s (computed, not run).

## Marginal leader

It includes no transaction, sends its blocks up to 25 ms late, and withholds the last block of every second window, so S4 never demotes it.

| Blocks | p99 with 16 ms slots, seeds 1 to 3 | With 10 ms slots |
| --- | --- | --- |
| Empty | 93 to 116 ms | 77 to 83 ms |
| As costly as 4 MiB, which stops the deadline clock | 104 to 135 ms | 106 to 129 ms |

This misses the target of 100 ms. A transaction waits a slot, the window, the margin and a confirmation: 16 + 64 + 32 + 20 ms. Four full blocks take 116 ms to execute even when they are on time.
A smaller margin would skip honest leaders that pause for 30 ms, and a running clock would skip them under a sudden load. What would help is shorter slots or windows, or a lower `max_block_bytes`.
The test requires only the window timeout.

## Read, and left

- A stored or certified block that breaks B1 halts nobody. Any validator can sign a copy of a block as its leader, so a halt would be an attack.
- A restarted validator is refused only until its old connection's idle timeout: 2 s in a mesh and 12 s with an overlay. `network` has a test.
