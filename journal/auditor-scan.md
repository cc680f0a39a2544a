# The invariant scan without a record per wallet

## Problem

To check the account lists, the scan kept each wallet's `last_account` and latest visited account: 8 bytes, or 1.5 GiB at 200M wallets. Each asset below id 64 added a bitmap of 25 MB, and each account of a later asset 8 bytes. The scan also took policies and trade sequences only whole, while checkpoints supply segments.

## Options

| Check of the lists | Memory at 200M wallets | Verdict |
| --- | --- | --- |
| The latest visited account alone, with the wallets read after the accounts | 0.75 GiB | Too large, and a snapshot has the wallets first |
| One pass over the accounts per range of wallets | Any | 16 passes over 12.8 GB for 0.1 GiB |
| Sums of keyed BLAKE3 hashes | None | 1.2 billion compressions, about 18 s more (estimated) |
| **Equal multisets of links and targets, as polynomials at two random points** | 1.6 MB | Chosen |

If every link descends, and a wallet's links are a permutation of its accounts and `NONE`, they form one list of exactly those accounts. A test compares that with a direct walk for every owner and link of four accounts.
The points are drawn per scan, so no state can be built against them. A wrong state passes with a probability below 2^-78. One pair of polynomials per 4,096 wallets keeps that degree low, and the error names that range instead of one wallet.

Two accounts of one wallet in one asset need an exact set of owners per asset. It is a list of 4 bytes per account until a bitmap is smaller. Holds take 16 bytes each and 12 per paying account, in sorted lists instead of a hash map.

## Results

`benchmark_scan 200000000 ASSET_COUNT`, 400M accounts, dev profile, one run each at a load average of 58. The time includes generating the records. The earlier sizes are computed.

| Assets | Peak memory before | After | Time |
| --- | --- | --- | --- |
| 2 | 1.54 GiB | 0.055 GiB | 10.9 s |
| 13, evenly used | 1.8 GiB | 0.31 GiB | 10.3 s |
| 1,000, evenly used | 4.4 GiB | 0.83 GiB | 20.1 s |

What remains is the owner sets. No check in one pass can find a duplicate without about that much memory.
