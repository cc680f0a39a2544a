# The deployed path on real hosts

## The first run's questions

One machine of 32 cores cannot answer these, because 40 validators need about 160 cores at the peak rate, and the costs per peer matter:

1. Where does the time go under the national load, through two TLS gateways per site? The figures of 0.5.0 had no TLS and another workload.
2. Has the throttle lowered the ceiling of 510,000 tx/s, and what do the idle cores wait for there?
3. What limits `many-markets`, now that the auditor is faster?

The smallest network that answers them is the target's: 40 validators, 10 gateways, 10 load hosts and a checker. The state is small, because a node still holds three copies of it.

## The second run's questions

1. Does the new throttle keep the rate at and above the ceiling, and which thread policy removes the idle cores?
2. Which is best on real links: direct lanes, site relays, or one origin per site? Do detours keep 150 ms?
3. Do 200M wallets fit a machine of 32 GiB and 24 GB of disk under load, and how long does a restart take from a cold disk?
