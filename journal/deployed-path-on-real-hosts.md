# The deployed path on real hosts

## The first run's questions

One machine of 32 cores cannot answer these, because 40 validators need about 160 cores at the peak rate, and the costs per peer matter:

1. Where does the time go under the national load, through two TLS gateways per site? The figures of 0.5.0 had no TLS and another workload.
2. Has the throttle lowered the ceiling of 510,000 tx/s, and what do the idle cores wait for there?
3. What limits `many-markets`, now that the auditor is faster?

The smallest network that answers them is the target's: 40 validators, 10 gateways, 10 load hosts and a checker. The state is small, because a node still holds three copies of it.
