# The postings feed

## Problem

A bank with 500,000 customers needed 500 subscriptions, and their resume from 60 s earlier did not finish in 100 s. Records name neither the wallet nor the asset of a posting.

## Decisions

- The feed scans blocks and filters them. No index by guardian exists, so a catch-up costs the same for every bank, and the client reads 8 ranges at once.
- `guardian` is evaluated in the current state, as in [access control](access-control.md), and in the later `guardians_changed` events.
- The exporter syncs its output before it replaces the cursor file, and truncates the output to the cursor's length at a start. A pipe cannot be truncated, so it takes no cursor file.

## Former customers

Release 0.5.0 kept a [record of removals](bugs/export-omits-former-customer.md) beside the history, because no event named a removed guardian. It started again after a state sync, and other wallets could evict it, so the export tracked customers itself to notice omissions. Four known issues remained.

From rules version 7 the history's index has one key per removed guardian. A block's feed searches that key from the block to the state that it reads, and a gap in between is a refusal. The history is the same on every node, so the export tracks nothing.

| Option | |
| --- | --- |
| A key per wallet and guardian | Bounded work, but one search for each posting of every other bank's customer, in every feed |
| Select only the postings between an addition and a removal | A replay would be deterministic. But it needs every later addition too, millions while a bank enrolls its customers, and it drops a new customer's earlier postings, which the feed has promised |
| **A key per guardian, and a cache of its removals** | Chosen. A live feed searches only the new blocks. Anyone can add removals of a bank for two fees each, so a search over a second long ends with `overloaded` and continues at the retry |

An earlier block is refused only if it has a posting of a wallet with a policy that does not name the guardian, and no later event explains that. A network with one bank and no departure therefore exports across the upgrade.

## Test

Beside 3,000 tx/s, the exporter was killed 55 times, after 0 to 0.6 s each, and the validator once. Its 134,453 rows equalled those of an uninterrupted export, byte for byte.
That run also showed that `--follow` exited during an outage of 26 s, and a review that `--out` appended to a key file. Both are fixed.
