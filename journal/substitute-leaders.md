# Replacing leaders before their windows

## Problem

Across five sites, 57% of the slowest 1% of transactions were first packed into a block that was abandoned. A dead or slow leader kept its windows until two of them were missing from the chain (S4), and each cost a round of TIMEOUTs between sites. Distant leaders were never avoided. On real machines, the p99 had fallen while the most distant site was down.

## Options

| Option | Verdict |
| --- | --- |
| A quorum signs SKIP for a later window | Not built. It needs durable state, changes step 2 of the safety proof, and leaves gaps in the slots, in which expiries are counted |
| A bitmap of excluded leaders in the header | Not built. It changes the block format, and a leader would decide about its rivals |
| A leader names its successor | Not built. Faulty leaders could keep the lead |
| Longer windows | Not built. A censor's delay grows with the window |
| Unsigned announcements, and a substitute when over half of the stake agrees | Chosen (S5, S6, A5). Safety never depended on who leads, so only B1's check of the signer moves into an ACK rule |

## What each reason gains

`mesa-simulator predict`, five sites, 100,000 tx/s for 10 s, one seed, in ms. Clients use one validator each.

| Suspected | p50 | p99 | The median validator's p99 |
| --- | --- | --- | --- |
| Nobody | 99 | 205 | 183 |
| Silent validators | 99 | 243 | 228 |
| Also unhealthy ones | 95 | 194 | 138 |
| Also distant ones | 93 | 180 | 118 |

The second row is worse than the first because the change deleted the score of late peers, which had skipped some slow leaders. A limit of 60% of the stake gave the same figures as 50%. The remaining tail belongs to the clients of paused origins.
Without slow machines, p50 and p99 went from 86 and 116 to 85 and 111. Through the loss of Frankfurt they went from 119 and 344 to 107 and 272.

## Wrong guesses

- Lag was first counted in slots. A leader that sent its four blocks at once then made honest validators lag, and a delay of 40 ms stayed under three slots. It is now the time for which the receiver has held a higher certificate.
- A restarted validator expected other leaders than its peers until their next announcements. They now repeat them when it asks for R2 replies.

## What remains of the older rules

S4, P4, W4 and W7 remain. Rules versions 1 to 4 and overlays have no substitutes, and W4 covers the four windows until an announcement applies.
