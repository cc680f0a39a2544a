# An applied payment was returned as `Refused`, with honest nodes

**Found by** model testers of the clients. Of 450 large settlements that all applied, 62 came back as `Refused` when the second address lagged. A stored payment that was submitted again through a lagging validator did too, and so did most payments of a client that listed an archive.

**Cause.** The server also uses a retryable `refused` for a transaction that it admitted or executed. Both clients took every refusal for "not held", so the next node's refusal was final. They counted attempts instead of endpoints to pass an archive, and believed `invalid_signature` even after `pending`.

**Fix.** Refusals are classified once (`refusal.rs`, `classify_refusal`). After one that may follow admission, no refusal is an outcome. `catching_up` and `halted` precede admission, and stay prompt. An archive's refusal is final only if every address is one. `invalid_signature` is checked locally. A refusal is repeated on a second validator, or on the same one, after a finalized read.

The first version treated a false `invalid_signature` as temporary, which made a client with one lying address retry for 120 s. It is now a contradiction. The first version also asked only a second validator, which left a single lagging address unfixed.

**Cost.** A refusal takes three more calls, one of them a quorum round. Without a quorum, or after `overloaded`, an invalid transaction ends as `Expired` or unknown instead of `Refused`.

**Tests.** `failover::outcomes` in `wallet_commands`, and `python/tests/test_outcomes.py`.
