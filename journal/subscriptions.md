# Subscriptions and history reads

## Problem

Beside 50,000 tx/s on 8 cores, 5,000 idle subscriptions took the payments' p99 from 19 ms to 9.4 s. Every subscription woke for every block and queued a read job, and the fair queue scanned all connections for each job.
A resume read every block: 58 s of history cost 3.0 s and 1.07 GB for one inactive account. A page of 100 records read and hashed 7.6 MB.

## Options

| Option | Result |
| --- | --- |
| Check for a match before queueing the job | 5,000 subscriptions had a p99 of 18 ms, and 20,000 had 426 ms, because each still woke per block |
| **A dispatcher that maps a block's keys to subscribers** | Chosen. It only tells a subscription which heights to skip, so each stays a cursor without a buffer, and a slow one delays no other |

A resume merges the accounts' index lists. A record is verified with its group of 16 receipts. Pipelined confirmed reads were slower than finalized ones because each had its own task, and are now answered on the connection's.
[The gains are not measured](gateway-capacity.md), together or alone.
