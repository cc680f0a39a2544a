# Statements and payouts failed on a slow link

- **Found by** a model tester of the clients. Release 0.3.0 has it too.
- **Symptom.** At 512 kbit/s, `statement` and `payout` of a wallet with 1,500 recent payments fail with `no response to getHistory within 8s`. A payout of 1,500 rows paid all of them and reported them as `unresolved`; its second run completed and paid nothing twice.
- **Cause.** A call's timeout covers its whole response, and a retry asks for the same 1,000 records or submits the same batch.
- **Rejected:** a timeout on silence, which would let one node hold a call for as long as it sends a byte now and then.
- **Fix.** Each client has one limit for history pages and submitted batches. A timeout divides it by 16, because the default retry timeout allows only two attempts, and a fast full response doubles it. A journaled batch is unchanged: its outcomes are only fetched in parts. Later batches of a payout are signed at the reduced size, so that they do not expire. A block cannot be divided, so its download gets eight timeouts while the limit is reduced.
- **Not covered.** Python reduces only its batches, not its pages. With several listed validators, a long response delays the probes behind it, so the request also goes to the others and they share the link.
- **Tests.** `long_statement_succeeds_on_a_slow_link`, `long_payout_succeeds_on_a_slow_link` and `test_batches_shrink_after_a_timeout`.
