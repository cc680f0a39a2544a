# Whoever could write to the history store made gateways serve forged records

**Found by** a model that read the code, and shown by a model tester of storage.

**Symptom.** With another run's volumes spliced into a catalog, `getTransaction` returned a payment that the chain lacks.

**Cause.** A gateway compared the store with its chain at one height, and assumed that the writer had sealed a hash chain below it. A record was checked only against the result beside it.

**Fix.** Each read first derives the block's result hash from the next checkpoint, local block or entry of `trusted_results`, through the parent hashes of the stored results. The header and the receipt must yield it. Derived checkpoints are kept, and 16 MiB of hashes are cached.

**Rejected.** The confirmation in a block's head costs no read, but retired keys can sign any. That of the current set [serves below lost blocks](lost-blocks-hide-intact-ones.md). Reading only the blocks' heads takes up to 4,096 requests for one record, and 128 on average once every checkpoint is known. So writers also store the results as compact `results/` objects, and add those of the volumes of 0.4.0 in the background. The objects are only a hint: a reader falls back to the heads.

**Cost.** 128 bytes per block in the store. The first read among 256 blocks takes one listing and up to 512 KiB, and 32 KiB later. A starting writer lists one prefix per 4,096 blocks. Where a block and its copy of the result are both lost, the blocks down to the previous checkpoint are unavailable too. Without checkpoints, one read links at most 262,144 blocks and then fails, and the next one continues.

A model tester measured an S3 store without `results/`, with 20 ms per request and one page per block, on a loaded host. A new gateway's first `mesa transaction` took 3,239 requests and 8.2 s, against 3 and 0.1 s before the fix. Its first `getHistory` took 4,054 and 12.5 s, against 96 and 0.8 s. With `results/`, they took 2 and 90 requests. A store that no upgraded writer opens, as that of an ended chain, keeps this cost.

**Not fixable here.** No result hash covers the index, so only reading every block would show that a search is complete. Likewise, only the whole payload covers a record's signatures.

**Tests.** `no_block_of_another_chain_is_served_below_a_genuine_catalog_hash`, `a_forged_receipt_of_a_genuine_block_is_not_served`, `a_writer_adds_the_result_copies_that_spare_a_reader_one_read_per_block`, and on real processes `test_gateway_refuses_a_forged_record_of_the_store`.
