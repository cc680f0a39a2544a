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
  could shadow a wallet's nonce with a forgery, so an origin whose transaction is rejected as forged has its batches validated for 100,000 slots.

## Wrong guesses

- The first idea for prediction was "highest nonce seen, plus one". After one rejected transaction, each block would pack the next nonce, be
  rejected too, and keep the prediction wrong forever. A run of nonces counts only if it contains the confirmed nonce.
- The two forwarding targets were indexed by window parity. Consensus skips silent leaders, so the next two windows can have the same parity.
