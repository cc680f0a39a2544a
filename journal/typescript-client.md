# The TypeScript client

Web and phone developers had no client. One transfer takes 15 lines from the specification, but those lines have no failover, no access token and no safe retry. The Python client needs about 5,000 lines for everything. The goal was the smallest package with which a wallet page cannot pay twice. It has 1,500 lines, and the example page's bundle is 72 KiB, or 28 KiB compressed.

The nodes needed no change: `allowed_origins` and `authenticate` already let a page of another origin in.

## Decisions

Only the chosen options were built. The alternatives were rejected by reasoning, except where Python's figures below stand for them.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Proofs | None, and `trustsNode: true` is required | A private node gives a wallet no proofs, so a verifier would run only for participants |
| Chain selection | `chainId` is required | A majority of nodes: a page always knows its chain |
| Transport | One WebSocket per gateway, and one per subscription | HTTP: behind a load balancer, a check of the chain id would not cover the next request. A subscription's own socket gives backpressure without multiplexing: at 4 MiB it closes, and resumes from the cursor |
| Concurrent payments | The next is signed once the preceding one is confirmed, with the nonce read from the chain | Local nonces are 5 to 8 times faster for 100 payments, but need gap repair, `noop`s and reservations. Waiting for finality in the queue would take 34 s for 100 |
| After an unknown outcome | The wallet refuses new payments until it is resolved | Continuing: a user who presses the button again would pay twice |
| A refusal | An outcome only for the first copy sent, and only if `onSigned` stored none. Otherwise `lookUpTransaction` decides | Reporting every refusal: a copy on a failed gateway can still apply, and so can a stored one that another process resolves |
| Order of signatures | The sponsor signs first | With the sender's signature, a sponsor could submit a payment whose request appeared to fail |
| Payees | Addresses only | A bare id has no checksum, so the vectors' ids are refused on purpose |
| Finding a key's wallet | The caller names it | `findWallets`: anyone can rotate a wallet that has their own guardians to a stranger's key |
| Salt | A declared read, as in the other clients' default | Transaction version 3 needs rules version 5 |

## Timing

[`experiments/typescript-timing/run`](../experiments/typescript-timing/run) ran both clients alternately, three times each, through a private gateway on loopback. Four validators with 10 ms slots, two gateways and the client shared 4 cores of a Xeon with other work (load average 57 on 32 cores), so the figures are noisy. Each is a run's median in ms, except that the 100 payments are one sample per run.

| Operation | TypeScript, Node 20 | Python |
| --- | --- | --- |
| One payment, confirmed | 22, 29, 22 | 20, 13, 20 |
| One payment, finalized | 337, 345, 340 | 336, 330, 338 |
| 100 concurrent payments, finalized | 2,016, 3,570, 2,733 | 407, 451, 466 |
| A page of 10 records | 3.5, 6.4, 5.9 | 5.5, 8.6, 8.5 |
| A page of 1,000 records | 35, 86, 71 | 78, 108, 130 |

A TypeScript payment includes one round trip that reads the nonce, the fee and the accounts, which Python has beforehand. Python's pages are slower because it also checks each record against its signed bytes.

## Mistakes and checks

- The first version required each notification to raise the height. The tests passed, but a heartbeat may repeat the height, as Python's checks showed.
- The example page's style overrode `hidden`, so one button was always visible. Only a screenshot showed it, and the page's test now counts the buttons.
- A second reading found that a stored payment was `refused` at once for `fee_unaffordable`, and applied when a second process resolved it after the wallet was funded. The first caller would have paid again.
- `parseAmount("1.250", 2)` returned 1.25, which the commands refuse as ambiguous, and `parseAmount("12.50")` in JavaScript returned 125 minor units. A payee with several payments in one batch saw no reference.
- Six guards were removed one at a time, and a test failed each time: the lookup after a refusal, the block after an unknown outcome, the salt, the queue, the challenge's `aud`, and the sponsor's comparison of keys.

## Limits

- The record of an unknown outcome is per `Wallet` object. Across restarts and tabs, it is what `onSigned` stored.
- A stored payment of an ended chain, or one older than every gateway's history, cannot be resolved here.
- A successor whose genesis has version 1 names its inherited addresses in its name, which this client does not parse. It refuses those addresses.
- Only Chromium and Node 20 were tested.
