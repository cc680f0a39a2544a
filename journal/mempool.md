# Getting a transaction to the right leader, in nonce order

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
