# A sponsor with enough funds got `fee_unaffordable`

**Found by** a model tester of the clients, from a lead of the RPC server's tester.

**Symptom.** A sponsor had exactly 8 fees for 8 payments, and one of them got the final refusal.

**Cause.** The store publishes a block before the outbox handles it. In between, an executed fee was missing from the balance and still reserved.

**Fix.** While the state is ahead of the outbox, a refusal that other wallets' pending fees could explain is the retryable `overloaded`.

**Rejected.** Reading those wallets' nonces needs an index by sponsor, and work per refusal that a client controls.

**Cost.** In that interval, a sponsor that really lacks the funds gets `overloaded` too.

**Test.** `fees_that_a_later_state_may_have_paid_cause_no_final_refusal` in `crates/mempool`.
