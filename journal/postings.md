# The postings feed

## Problem

A bank with 500,000 customers needed 500 subscriptions, and their resume from 60 s earlier did not finish in 100 s. Records name neither the wallet nor the asset of a posting.

## Decisions

- The feed scans blocks and filters them. No index by guardian exists, so a catch-up costs the same for every bank, and the client reads 8 ranges at once.
- `guardian` is evaluated in the current state, as in [access control](access-control.md), and in the node's [record of removals](bugs/export-omits-former-customer.md).
- The exporter syncs its output before it replaces the cursor file, and truncates the output to the cursor's length at a start. A pipe cannot be truncated, so it takes no cursor file.

## Test

Beside 3,000 tx/s, the exporter was killed 55 times, after 0 to 0.6 s each, and the validator once. Its 134,453 rows equalled those of an uninterrupted export, byte for byte.
That run also showed that `--follow` exited during an outage of 26 s, and a review that `--out` appended to a key file. Both are fixed.
