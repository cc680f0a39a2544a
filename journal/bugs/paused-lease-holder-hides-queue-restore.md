# A paused lease holder hides a restore of the queue's store

**Found by** a model tester of the queue, in both languages. A model's reading found the variant in which the holder pays.

**Symptom.** Worker A has the lease at the backup, and is paused. B takes over, pays an id and closes. The store is restored, and A continues, against step 1 of the manual, as after an automatic failover. The next worker pays that id again. So does A, if its next round has more transactions than B sent.

**Cause.** A never saw that it lost the lease, so its token and its last binding were valid again. It sent payments, and raised [the checkpoint](restored-queue-store.md) without proofs, because only the holder signs for the store.

**Fix.** Another worker takes a lease only after `lease_timeout` without a renewal. So the holder measures that time too, with the wall clock, which counts a suspension. After a lapse it proves all nonces from the checkpoint on, before it signs, sends, or skips a nonce.
The test before sending follows the binding's commit. A later pause is harmless, because a worker that takes over resolves that binding.

`follow_other_payers` also has no mode without proofs any more. Each pass proves at least one chunk, and skips only what remains. A failed pass skips nothing, so the checkpoint waits for as long as proofs fail. No pass starts while a round is open, because that round raises the checkpoint.

Rejected:

- Ending a lapsed lease. A worker whose commits or signer always take that long would never pay.
- Proving every nonce, without a clock. A busy payer [outruns the proofs](queue-restore-check-regressions.md), and the later transactions of a round execute before its first is known to be superseded.
- A new [barrier](replayed-nonce-hides-queue-restore.md) after each lapse. It needs all open rounds to end, and would limit a slow worker to one transaction per finality.

**A holder that ends before its check.** It had stored a round after the pause, and its successor sent that round to resolve it, before its own check. This entry had called that unavoidable, because the round may have been sent. But the holder sends nothing before its check, so only the successor did.
A new dispatcher now checks the nonces from the checkpoint on first, if an open transaction can still execute. Those proofs were due anyway, but the open payments' outcomes now wait for them. Test: `test_open_transaction_of_a_forgotten_payment_is_never_sent`.

**Remaining limits.** Each needs a worker that continues against step 1, and one more fault: its clock stood still during the pause, or a faulty node replays the nonce for its check or its successor's.

No check closes these while a worker has several transactions in flight, or signs past a busy payer. Take two histories. In one, the holder's own transaction or another payer's consumes the nonce N. In the other, the holder is paused, a second worker pays an id with N, and the store is restored.
The holder's memory and its store are equal in both. Only its clock and a node's answer can differ, and the two faults remove those. Its transaction with N + 1 executes in both, because the ledger does not tie a transaction to the one before it.

One design closes them: a single transaction at a time, stored only after every lower nonce is proven. It was tried in Python, by sending every round as a barrier. The replayed nonce then caused no second payment. But 100 settlements took 15.3 s instead of 0.46 s (one run each, one validator, a loaded host), and no payment executed beside a busy payer. So it was not kept. Step 1 would still be needed, because a paused worker can also send a transaction that the restored store lacks, and [no check sees a pending one](restored-queue-store.md). `test_known_issue_replayed_nonce_hides_a_restore_from_a_paused_worker` is expected to fail.

**Cost.** A lapse delays the next round by the proofs of the open rounds and of other payers' transactions since the checkpoint. An idle worker proves up to 256 transactions of other payers per 5 s (Python: 64) for its whole lease. A worker under load no longer proves its own open transactions every 5 s in the first 45 s of its lease. The speed was not measured.

**Tests.** `test_old_lease_holder_does_not_hide_a_restore` and `test_paused_lease_holder_sends_nothing_after_a_restore`, with both languages' workers. B pays from a copy of the store, which leaves A's store as a restore would.
