# Five sites on real machines

## Question

Forty validators saturate one host of 32 cores, and the simulator predicts packet loss and the loss of a site too low by half. Do substitute leaders, site collectors, site relays and hedging reach a p99 of 100 ms on 40 machines, and if not, which stage holds it?
