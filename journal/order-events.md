# A wallet's order events

## Problem

A bot needed one lookup per fill to order its fills against its own transactions, and had to infer scheduled cancels.

## Options

| Option | Result |
| --- | --- |
| A history index by wallet, with a paged method | Not built. Every validator would write an index entry per order receipt, with or without a subscriber |
| A cause byte in `order_cancelled` | Not built. Stored blocks lack it, and the instruction and the receipt determine the cause |
| A topic that is derived from stored receipts | Chosen. It inherits the subscriptions' cursor and failover. A block is indexed by wallet only when a subscriber first reads it |

## Measurements

`mesa cluster --validators 4 --tuning core_count=2`, development profile, on a 32-core machine with a load average above 50. The Python client, at `confirmed`, from signing to the event's arrival.

| Operation | Time |
| --- | --- |
| An expiring order, a reduction, a fill-or-kill order, a reprice of 32 quotes (30 times each) | Medians of 12 to 14 ms, at most 32 ms |
| Fill-or-kill over 256 orders; an `ioc` over 4,096 | 34 ms; 78 ms |
| The expiry of 15,648 orders, from the slot before | 66 ms |
| A snapshot of 20,000 orders | 90, 114 and 152 ms |
| `mesa order events` for 42,130 events | 1.1 s, and equal to what a subscriber received while its validator was killed |

In 58 of 60 races, a taker and the cancel sent after it shared a block. The cancel ran first in all 58.

## What the trials found

- A replay took 1.15 s for two events, because its client learned of the end only from the next heartbeat. A replay now always reports the height of its response.
- A replay made one round trip to a read thread per block. Scanning for up to 1 ms per job lowered the time per block from 135 to 198 us to 108 to 133 us (three alternating starts, two replays of 3,200 to 4,500 mostly empty blocks each).
  A replay still reads every block, so an hour of 10 ms slots takes at least 40 s. A bot that needs only its resting orders takes a new snapshot instead.
- `trades` and `fills` took the taker only from `place_order`, so they omitted the fills of an arriving `place_expiring_order`. The sampled check had the same omission.
- The sampled check left a subscription open after each mismatch. With the new topic's fields, its mutation test reached the limit of 64, and no topic was checked again.
