# Measuring latency across sites

## Questions for other machines

The development machine had load averages of 70 to 216 from other work. Forty local validators confirmed a fifth of 10,000 tx/s there, so it cannot compare builds.

1. One idle machine of 32 cores: with the same injected starvation, are a slow validator's clients slower on `ff3b092f` than on `4bffb0f`? How accurate are the emulated delays for 40 validators?
2. Separate machines: are the slow validators slow because of their hosts, page faults, the idle scheduling class or work after a start? One machine has no such variation. What does a frame cost there?
   About one machine in eight was slow, so 20 validators contain one with a probability of 93%.
