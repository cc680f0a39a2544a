# The credit of a first burst never started

**Symptom.** On 40 machines, the first second of `one-sender` had a p99 of 336 ms, exactly as before the credit, while the simulator predicted 105 to 135. Five local validators showed the same wait of one confirmation in the lane at 6,000 tx/s.

**Cause.** The mempool counted every receipt without a fee as an unpaid entry. Each block ends with the block receipt, which has none, so each block added as much debt as it removed. The mempool's test ledger wrote no block receipt, and the simulator's minimum fee is 0.

**Wrong guess.** We first blamed the idle lane's send limit. Printing the nonce limit showed 16 entries per paid fee after 1,100 blocks.

**Fix.** Only the entries' receipts count. The test ledger now writes a block receipt, so both tests of the credit fail without the fix. Locally, the slowest 1% waited 2 ms in the lane instead of 60 to 93.
With `--heavy-client unpaid-fees`, one burst of 16,417 unpaid entries executed, which suspended the credit as designed.
