# The promise checker excused every `unauthorized_key` for a trade nonce

**Found by** a model's review of b2e7d89f.

**Cause.** A node that lags behind a grant refuses the trade key rightly, so the checker ignored that error. A wrong refusal passed unless it lasted until the recovery timeout.

**Fix.** The refusal is a violation if the same node had answered a confirmed read, before the request, from a state in which the nonce is unconsumed and every signed change of the trade key is consumed. Admission reads the same state, and a gateway relays no validator's refusal by its name.

**Limit.** A wrong refusal before the node's first read of the grant cannot be told from a lag. A stream counts from the transaction's first submission.

**Tests.** `planted_violations/trade_keys.rs`.
