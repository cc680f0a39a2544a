# Censoring leaders

A leader that proposes on time and omits transactions was never skipped. Two targets depend on it:

| Target | Result |
| --- | --- |
| 13 censoring leaders: p99 under 150 ms | Met after the first rotation, in the simulator, by rule W7. Not run on real machines |
| One late, censoring leader with full blocks: p99 under 100 ms | **Missed.** The only rule that reported it also demoted honest leaders |

Figures are virtual time with 40 validators, a 3 ms round trip, and 2,500 transactions a second from 64 wallets. Slots are 10 ms unless stated.
A "slow" validator receives batches and queries late (`Scenario::batch_delays`), and everything else on time.

    cargo test -p mesa-simulator --test simulator censorship -- --nocapture

## When an entry is overdue

At each block a validator samples the oldest packable entry of each lane. That reads a few wallets per lane, and none per transaction.
It ignores batches whose origins had seen later blocks, or a validator that catches up would report honest leaders. The figures below precede that condition.

| Overdue after | p99 with 13 censors, rotations 2 to 9: 10 and 16 ms slots | Four honest leaders that are 60 ms slow |
| --- | --- | --- |
| No rule | 131 and 220 ms | Not skipped |
| 3 blocks and 25 ms: one window | 40 and 43 ms | **All demoted** (none at 40 ms) |
| 7 blocks and 65 ms: two windows, of which the second is blamed (chosen) | 112 and 178 ms | Not skipped, also among 13 censors. At 80 ms among censors, three are |

The first guess was that one window suffices. But a window lasts 40 ms, so a leader that is 60 ms slow holds only what its predecessor has packed, and its blocks equal a censor's.
The chosen rule finds only a censor that follows another one. Such runs are what exceeds 150 ms. A penalty lasts 1,024 windows, so that the reports accumulate.

| Censors | p99 in the first rotation, 10 ms slots | In the next 57 s: without and with W7 | The same with 16 ms slots |
| --- | --- | --- | --- |
| Every third | 110 ms | 155 and 94 ms | 258 and 126 ms |
| The first 13 | 180 ms | 146 and 93 ms | 239 and 111 ms |
| The last 13 | 175 ms | 177 and 93 ms | 277 and 123 ms |

## Honest leaders that suspected every lane

With 14 or more slow validators and no faulty one, the first version skipped 15 or more honest leaders, in runs of up to five timeouts.
The slow validators request every batch that a fast leader names, so it suspects every lane. They then answer its queries after its window has ended, so it really packs nothing.

| Option, with 14 validators that are 60 ms slow | Reports of honest leaders in 9.6 s | p99 | Batches that over 1/3 requested |
| --- | --- | --- | --- |
| Reports are ignored | 2,191 | 448 ms | 1,648 |
| The first version | Over 600 | 268 ms | 1,607 |
| A validator that has requested or suspected a batch reports nothing | 14 | 448 ms | 1,603 |
| A leader that suspects over 1/3 of stake ignores its suspicions | 0 | 115 ms | 9,337 |
| It ignores them for batches that are a window old (chosen) | 0 | 110 ms | 5,570 |

The third option also lets withholding origins switch the rule off. With the chosen one, 18 runs with 13 to 27 slow validators, 20 to 60 ms, constant or intermittent, had no report.
Of 11 runs that add 13 censors, one had reports of an honest leader: two, with 14 slow validators and withholding origins. It missed no window.

## The late leader with full blocks

| Overdue after | p99 in rotations 2 to 5: 10 and 16 ms slots | The same with the variant's eight wallets |
| --- | --- | --- |
| No rule | 178 and 178 ms | 151 and 150 ms; 127 and 122 ms in the first rotation |
| 7 blocks and 65 ms | 178 and 178 ms | Not run |
| 4 blocks and 65 ms | 178 and 173 ms | Not run |
| 3 blocks and 25 ms | 143 and 99 ms | 151 ms with 10 ms slots |

Eight wallets use at most eight lanes. No threshold can report that, because eight faulty origins could have withheld them from the leader. Its test keeps the limit of 200 ms.
Not built: skipping a leader for entries that consume no nonce. Honest leaders pack those after a forgery, and the attacker could fill its blocks with paid transactions instead.

## One window suffices for a substitute

On real machines in five sites, 13 censors gave a p99 of 169 ms. W7 needs two adjacent censors, and a replaced one is adjacent to nobody, so several always remained.

One window was rejected above because it demoted slow honest leaders through TIMEOUTs. Substitute leaders came later, and cost no TIMEOUT. A leader that packs nothing delays clients equally whatever its reason, so S6 now suspects it too.
That reason ranks below every other fault, so slow leaders cannot displace a proven censor. The model checker is unaffected, since no safety step depends on who leads.

| Rule | One site, 2,500 tx/s: p99 after the first rotation, five seeds | Five sites, 100,000 tx/s, seed 1: p99 in seconds 0-2 and 2-4 (87 without faults) |
| --- | --- | --- |
| W7 alone | 118 to 145 ms, and censors lead 3 to 10 of 40 windows | 212 and 219 ms |
| Sampled at the predecessor's last block | 112 and 120 ms (two seeds): too few lanes have an entry then | 182 and 139 ms |
| Sampled at the window's first block | 45 to 98 ms, and censors lead none. At this load about half escape their first window, because under 14 lanes have an entry | 177 and 137 ms |
| **The same, or at its second block if the own site is a quorum** | 43 to 45 ms | The same rule as above |

Every censor still leads one window, at first and after each penalty. In five sites that is 13 windows in the first 1.5 s. Two distant censors led later, once the suspects had filled half of the stake.
In the real run, W7 needed 24 s to find the censors, and they all returned 44 s after the start. The penalties of consecutive windows now differ by hundreds of windows, so that the censors do not return in a row.
Not built: reporting a leader that omits its own lane. It has no false positive, but a censor evades it for free.

## Flooding censors

The p99 of 1 s had nothing to do with censorship: 13 origins that only sent 2,500 paid transactions a second each gave 800 ms. It had two causes.

- One lane's turn was 20,000 cost units, which is most of a block of 16 KiB, so a block served two lanes. A turn is now at most the lane's share of the block. With every third validator flooding and censoring, that took the p99 from 611 to 67 ms. Default blocks hold 200 turns, and are unchanged.
- If the last 13 validators are faulty, the simulator gives their clients to validator 0. Its lane then needs 8.8 entries per block, and its equal share of the full blocks is about 7.4. That case stays at 772 ms, since the simulated clients do not select validators.

## Left open

These were reasoned, not run:

- A censor evades W7 by sending two blocks out of order, which clears the samples.
- Faulty origins with 1/3 of stake and one slow validator can get an honest leader reported after a censor: they withhold their lanes from it, and request 8 to 13 honest lanes' batches.

Measured: if the 13 censors also withhold their batches, p99 over the first 9.6 s is 180 to 217 ms (211 without W7).
If they flood, equivocate or forward forgeries it is 1 to 2 s. The flood gives 1 s without W7 too. The previous section has its causes.

## A forgery for each leader

A forger that sent each leader its own batch ended about two blocks per leader, because the others only requested that batch, and a reply does not prove its origin.
Banning the named origin would let a faulty leader ban any lane, and a quorum wait for every batch would cost a round trip. So each leader's accusation only makes the others verify that one lane before they pack it, and they ban it when that finds a forgery.
Faulty leaders can thereby cause the verification of a third of the lanes.

## Equivocating leaders

The real run's p99 of 221 ms comes from its first eight seconds, after which it was 112 to 127. Each equivocator fails two windows before S6 replaces it.
Half of the validators hold both blocks after the first, which is not a majority. Not built: suspecting a leader after one failure if over 1/3 of stake already does. It would halve that time, but a leader that withholds its blocks costs the same and leaves no proof.

## Partial censors, and censors that fill their blocks

Three kinds of censor were never reported. Each now has a test.

| Censor | Why it escaped | Change |
| --- | --- | --- |
| It omits half of the lanes | A report needed most of the sampled stake | Over 40% of all stake suffices, one block later |
| It packs only the oldest entry of each lane | Only that entry was sampled | The sample is a random entry of the oldest batch, by a secret seed |
| It fills its blocks with its own paid transactions | A block that is half full was exempt | There, the entries within their lane's first turn still count |

The threshold cannot fall to 1/3: faulty origins can withhold that much from a correct leader, and one late lane would then frame it. With 40% they need four of 27.
The majority's age does not suit a minority, because 25 ms is less than the round trip from Dublin to Frankfurt.

The third change needs a share that a correct leader really grants. It did not: a turn ended only after the entry that exceeded it, and a run whose first nonce came last was packed whole. In both tests, three flooding lanes displaced the fourth from the first block.
A lane's first turn is now half of an equal share, and ends before the entry that would exceed it. The other half stays free for entries that cost more than a share.

In five simulated sites at 100,000 tx/s, 13 leaders that omit 20 of 40 lanes gave the worst site a p99 of 149, 109 and 117 ms in the first three seconds, and about 90 once all were replaced.
Runs of 4 to 5 s without censors had no report: with starved machines, with 1% packet loss, and with a cut link and 13 faulty relays.

**Still open:** an honest lane that needs more than an equal share of full blocks. 13 faulty lanes can imitate it exactly, so no rule of the packer can give it more than a fourteenth. Serving the shortest backlog first would pass the existing test, and a flooder that keeps its backlog short would defeat it. The remedy is that gateways spread their load, and one origin per site gives that up.
