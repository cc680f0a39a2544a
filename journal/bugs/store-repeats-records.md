# A store's writer could make a gateway list a payment twice

- **Found by** a model tester of nodes.
- **Symptom.** With a catalog that listed one segment twice, `findTransactions` returned one payment twice in a page.
- **Cause.** A search concatenated the segments' locations without checking their order. Each record was genuine, so its link passed.
- **Fix.** The locations of a search must be strictly ordered, or it fails with `history_unavailable`. That covers every list, and a repeated index entry too.
- **Cost.** One comparison per location.
- **Test.** `a_repeated_segment_lists_no_record_twice`.
