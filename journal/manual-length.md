# The length of the manual

The manual had 63,000 words, against an aim of 40,000. The aim was missed: one pass took out about 4,400.

## What was tried

| Option | Result |
| --- | --- |
| Remove what two pages, `--help`, `/metrics` or a constant's comment also say | Done. Little was said twice |
| Move what only one module's maintainer needs into that module's comment | Done for the benchmark's report, lanes, the transport, consensus tuning, served answers and the disk formats. This is most of the gain, and shortens the manual but not the repository |
| Replace the API's tables of methods and errors with `openrpc.json` | Rejected. The schema is no page to read, and the tables have rules that it cannot state |
| Move the internals' pages or the specification out of `docs/` | Rejected, because it changes only the count |
| Drop rare cases from the guides | Rejected. Each is a refusal or a procedure that a user can meet |

The specification, the API and the rules and proofs of consensus alone have 20,000 words. A further large cut needs fewer mechanisms, for example an end to the support of chains from before rules version 5.

## What went wrong

Merging two rows of the table of storage failures told the operator of an old disk copy to start it, where the right action is an empty directory. Rows that look alike can differ in their last column.

No test checked the manual's links. `python/tests/test_manual.py` now does, and found a stale anchor in the changelog within minutes of a heading's change.
