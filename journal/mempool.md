# Getting a transaction to the right leader, in nonce order

[Lanes](lanes.md) replaced the quotas, priority classes and bans of this entry. Its "lanes" are those classes.

## Problem

The leader changes every 80 ms. A transaction that reaches a leader just after its last block must not wait for a
retry timer, and one lost nonce blocks all of its sender's later transactions. One sender must be able to use the
whole network's rate.

## Options

These were compared by arithmetic on the measured network floor (60 us of CPU per message, 3 ms round trip), not built.

| Option | Why not |
| --- | --- |
| Gossip every transaction to all validators | It adds half again to the bytes of the whole system and 39 messages per batch; every validator would hold and index every transaction. |
| The leader hands its leftovers to the next leader | A dead or lying leader loses them, so the origin needs a retry timer anyway. That is two paths. |
| Forward once and retry on a timer | The timer is either shorter than a confirmation (duplicates) or sets p99 after each hand-off. |
| **The origin re-forwards, for each window, whatever the chain lacks** | Chosen. One path covers hand-offs, lost messages, dead leaders and forks. The leader keeps nothing between windows. |

## Decisions that made it simple

- **Nonce consumption does not depend on a balance.** A fee that cannot be paid fails the transaction instead of rejecting it. Origin and
  leader can then predict nonces from the envelopes of two or three unconfirmed blocks, without waiting for execution.
- **Transactions carry their public keys** (32 bytes more, 155 for a transfer). Signature checks need no state, so both verifiers start on
  arrival, even when the parent is still executing or rotates a key.
- **The leader does not check forwarded signatures.** That would add half again to its signature work during its own window. A lying origin
  could shadow a wallet's nonce with a forgery, so the leader checks that the key is the sender's (a fingerprint beside the nonce, in the same
  cache line), and bans an origin whose transaction is rejected for a bad signature for 100,000 slots.

## Wrong guesses

- The first idea for prediction was "highest nonce seen, plus one". After one rejected transaction, each block would pack the next nonce, be
  rejected too, and keep the prediction wrong forever. A run of nonces counts only if it contains the confirmed nonce.
- The two forwarding targets were indexed by window parity. Consensus skips silent leaders, so the next two windows can have the same parity.
- At first a suspect origin's batches were validated instead of dropped, and `unauthorized_key` counted as a forgery. A review found two
  holes: the validation had no budget, so one liar could occupy every leader's packing thread; and any client could make honest origins suspect by
  sending a key rotation followed by a transaction under the old key. Checking the key at packing removed the need for both.
- Packing read nonces from the RPC read view, which walks the filters of about 35 unfinalized blocks per lookup, and rescanned all unconfirmed
  blocks for every slot. On 40 machines it took 2.2 ms (median) at 50,000 tx/s and 17 ms at 200,000. A dense table gave 1.1 ms at 50,000; keeping the
  prediction between slots and dropping duplicates before the slot gave 3 ms at 230,000.

## Fairness among wallets

### Problem

On `cac4a66` the outbox had one round-robin queue and one byte quota per window, and three special cases for its capacity. Each could be taken over:

| One wallet | Effect on the others |
| --- | --- |
| Batches whose first nonce expires at once | Every validator refused all payments for 450 s. A transaction that filled a gap could exceed the capacity, and nothing evicted the backlog behind it |
| 60,000 transfers without their first nonce | 83 MB/s of forwarding, and p50 from 13 to 85 ms: a gap of under 64 nonces let the whole backlog through in every window |
| A backlog with a balance of one fee | 60,000 entries stored for one fee |
| 7 MB/s of settlements | Its own p99 was 312 ms, because a window's quota of 700 kB has to last six slots |

### Options

| Option | Result |
| --- | --- |
| A per-wallet limit at the leader | Not built. The backlog would still share the origin's connection, where 2 MB ahead of a payment are 40 ms at 400 Mbit/s |
| Evict accepted, runnable transactions for newcomers | Not built. A reserve for small senders has the same effect and breaks no client's pipeline |
| Count a pending debit of the fee account against later fees | Not built. A transfer that another wallet sends, with this one as a cosigner, evades it |
| **Lanes at the origin, with a slow start per wallet** | Chosen |

- A wallet with at most 128 pending transactions sends its first 8 KiB of each slot in the priority lane. The rest uses the bulk lane, whose quota is per slot, so it cannot run out for a whole window. Blocked transactions
  come last, from an eighth of the quota, and only within 64 nonces of the chain.
- A wallet may forward 256 transactions per slot plus those that it had confirmed in about the last two windows, up to 192 KiB, or 2/5 of the mean block if that is more.
  That bounds one wallet to about 75,000 transfers a second at the reference load,
  which is the price of keeping its backlog from doubling everyone's block. It also bounds what a wallet can put into blocks before a failed fee is seen.
- The pending fees of a wallet never exceed its balance. After a failed fee, every validator drops that wallet's backlog and starts it from one transaction per slot.
- Runnable transactions are a deque and blocked ones a B-tree. The single sorted deque made each insertion into the middle of a backlog copy up to 1.6 MB under the outbox lock.

**Wrong guess:** the first limits were 256 KiB per wallet and 384 KiB per origin, and every wallet's first 4 KiB had priority. On 40 machines at the reference load (one run of 6 s each, median validator's p99,
control 59 ms), a flood from one wallet gave 96 ms, only because all blocks were 2.5 times as large. A flood from 200 wallets gave 92, and 154 on its own validator, where their first turns used up the priority quota.

### Forged forwards

Rules version 2 ends a block at its first invalid signature. That makes a Byzantine leader's block cheap, but lets a Byzantine origin void a window of each leader until that leader has banned it:
2.5 s in all with 40 validators. Always verifying forwards would add 2 ms before each block at the reference load, and 18 ms of CPU at 500,000 tx/s. So leaders verify only for 100,000 slots
after a forgery has appeared in the chain. The first forgery still costs up to two windows.
