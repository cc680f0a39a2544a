# A wallet's backlog counts as a few skips

## Problem

A leader stopped scanning a lane after 7,813 entries that it could not pack. One wallet with eight calls in flight, which arrive out of order, put that many behind a nonce gap.
The entries after them, including those that fill the gap, then waited until their batch expired.

## Decision

The pool marks runs of consecutive nonces, and the packer skips a run at the cost of one entry. That also covers a backlog behind a nonce limit, a lost batch or the discard budget.
An origin also sends a blocked transaction only within 1,024 nonces of the chain tip, because it sends it again once the gap is filled.

The other clients' p99 in ms beside `--heavy-client payment-flood`, three runs each, [as in the overload entry](overload.md#measurements). It is 18 to 21 without the flood.

| Build | p99 | The flood, 1,000 tx/s |
| --- | --- | --- |
| 0.5.0 | 394, 389, 375 | 58, 54, 50 |
| Neither change | 386, 204, 347 | 59, 67, 53 |
| Runs | 42, 44, 61 | 83, 74, 62 |
| Runs, and the limit of 1,024 | 45, 39, 44 | 77, 86, 72 |

The limit's gain is within the noise. It stays because blocked entries count against the peers' limit for the lane, which drops its oldest batches.
