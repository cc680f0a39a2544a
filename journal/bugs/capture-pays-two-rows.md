# One capture marked two invoices as paid

**Found by** a model tester of [the fix that matches a capture by both references](payout-trusts-reference-of-capture.md), which caused it.

**Symptom.** Hold `rent-01` was captured as `rent-02`. Under `--skip-paid`, two files with one of these rows each both reported `paid`. Within one file, the order of the rows decided whether the run stopped.

**Cause.** `--skip-paid` accepted either reference, and only one journal remembers that a capture is used.

**Fix.** It accepts one: the hold's, or the capture's if the hold's is empty or unknown. The other still stops a row.

**Not fixed.** If the hold's record is pruned between two payouts, each can count the capture, by a different reference. Refusing the capture's reference would stop `--skip-paid` for every ordinary capture of a pruned hold. An archive in `--rpc` prevents it.

**Cost.** A row with only the recipient's reference needs `--pay-again=LINE`, or its removal.

**Tests.** `capture_matches_the_reference_of_its_hold_and_its_own` and `capture_of_a_hold_without_a_reference_pays_only_the_row_with_its_own`; the previous binary skips the second row. Open: `known_issue_capture_pays_a_second_row_after_its_hold_is_pruned`.

[A later design](../understood-input.md) closed the open case.

**Later.** Commit 4d5353d9 ("Refuse an unproven answer of one node without --trust-node") ended the expected failure `known_issue_capture_pays_a_second_row_after_its_hold_is_pruned`.
