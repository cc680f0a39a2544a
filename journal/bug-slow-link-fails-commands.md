# Statements and payouts fail on a slow link (open)

- **Found by** a model tester of the clients. Release 0.3.0 has it too.
- **Symptom.** At 512 kbit/s, `statement` and `payout` of a wallet with 1,500 recent payments fail with `no response to getHistory within 8s`. A payout of 1,500 rows paid all of them and reported them as `unresolved`; its second run completed and paid nothing twice.
- **Cause.** A call's timeout covers its whole response, and a retry asks for the same 1,000 records or submits the same batch.
- **Options, judged by reading only.** A timeout on silence would let one node hold a call for as long as it sends a byte now and then. Pages and batches that shrink after a timeout would work, but change three page loops and the batches of the payout journal, which prevents double payments. Neither is built.
- **Test.** `known_issue_a_slow_link_fails_a_long_statement`.
