# Two tests of the client's decoding were deleted

- **Found by** a model's review of the history. `37efbd1` removed the client's re-encoding of every answer together with its two tests, and the check of the execution vectors.
- **Fix.** `crates/client/src/checks/decoding_tests.rs` has the independent encoder again. The old tests showed that the run-time check noticed a rounded amount or swapped fields of a fill; these show that the decoder has neither fault, and that every receipt of the vectors survives decoding and JSON.
- **Cost.** None. The run-time check stays removed, because it compared deterministic local code with itself.
