# A node could obtain a token for another chain

**Found by** reading the clients.

**Symptom.** A node of a test network could name the production chain in its challenge. If the client's key had a wallet there, the node could read that wallet's balances and history for 24 hours. A validator's or gateway's key opened the whole ledger. No released version has tokens.

**Cause.** Both clients signed the challenge's `aud` unread. The Rust client also answered challenges before it had checked the node's chain.

**Fix.** A client's sockets sign only for its chain, and those that select the chain sign nothing. Validators, gateways, archives and `mesa audit` name the chain of their genesis with `add_process_chain`.
Other programs that use a bare `Connection`, such as `mesa bench`, keep the chain of their first challenge.

**What remains.** A client without `chain_id` accepts the chain that its nodes report. Within one chain, a token is valid on every node, which a load balancer needs, so each listed address can read what the client can.

**Tests.** `client_signs_no_token_for_another_chain`, in Rust and in Python. The check on bare connections has none.
