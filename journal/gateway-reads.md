# A finalized read on a gateway takes one round

## Problem

A gateway asked validators for signed heights, and each ran its own round with a quorum first. One such request was open at a time, so a read also waited for the previous one.
On 50 machines that took 74 to 85 ms at p50, and up to 1,742 ms at p99.

## Design

The gateway runs the validators' round itself. It sends a random nonce to every listed validator, and each signs its highest voted root with it. A read proceeds once a quorum's roots, for a nonce drawn after the read arrived, are finalized on the gateway.

A block is finalized only after a quorum has voted for a root that covers it, and two quorums share an honest validator. So the read includes every block that was finalized before it arrived. A validator that reports a false, higher root only excludes itself.

| Question | Choice | Why |
| --- | --- | --- |
| Leases | None | They need an assumption about clocks |
| When a round starts | Every 6 ms while reads wait, and rounds overlap | A read waits 3 ms on average for its round. A validator's cost depends on the number of gateways, and not on the reads |
| Which signatures are verified | Only those with which a round can pass | Late replies cost nothing |
| A confirmation whose own block is not executed yet | The gateway finalizes its root at once, if it has executed that with the same result | Otherwise a read waits for the newest block's execution |
| No quorum within 150 ms, a change of the validators, or an archive | The signed heights | They need only over 1/3 of the stake |

## Results

The setup is that of [the outcomes' measurement](gateway-latency.md#results), with 2,000 finalized reads per second on each gateway.

| p50 / p99 in ms, three alternating runs | |
| --- | --- |
| Signed heights | 68 / 140, 61 / 88, 60 / 85 |
| One round | **38 / 58, 36 / 54, 36 / 59** |

A read still needs the gateway's own execution of the root, so it is as slow as a gateway that lacks cores.

On 50 machines with the national load at 100,000 tx/s and 40,000 reads per second on each gateway, **the reads missed the target** of 40 / 70 ms. One sampled gateway answered in 58 ms on average, and the best site had 87 / 541.
Another took 225 ms, and four of five sites missed reads. Its blocks took about 140 ms from their confirmation to their publication. The load generator had one connection per gateway, whose 4,096 concurrent reads cover only 100 ms at that rate, so the rest queued. It now opens one per 8,000 reads a second.
