# A listed node can reuse a client's token on other nodes

**Found by** reading the manual's limits. It is open.

**Symptom.** A node in a client's list gets its token, and can read that wallet on every other node until the token expires. A participant gains nothing, so this matters for a former one, or for a wrong address.

**Cause.** A token names only the chain.

**A handshake alone cannot fix it.** Let the client list the address of A, and let B be a correct node. In one deployment A is B's TLS proxy or load balancer, and B must answer what arrives through it. In another, A is hostile, and passes the same messages. The client and B see the same bytes in both, so any handshake that succeeds in the first gives A an authenticated connection in the second, unless the later messages are authenticated too. This rules out a node's key or a nonce in the challenge, because A relays B's challenge. It also rules out checking `Host`, which A chooses.

**What would work.** None of these was built.

- The client signs the host name that it has dialed, and every node has a list of its own names. One node without that list still accepts any token, and `mesa token` would need one call per name.
- The client signs each request. A could then still read the answers that it relays, but ask for nothing else. That replaces bearer tokens, on which `curl` and released clients depend.
- The client signs an ephemeral key exchange, and authenticates its messages with that key. A can relay the exchange, but does not learn the key. This needs no configuration, and also replaces bearer tokens.

**The smallest compatible design** was traced, but not built. A token gets a claim with an ephemeral public key, which 0.4.0 ignores, so a node cannot force a downgrade. A later node accepts such a token only with a signature of that key on each request. A claim alone, such as the node's id, would pass the test below and stop no node that relays the challenge.
It costs a signature check per read, and changes calls, batches, subscriptions and the gateways' feed in three libraries. A could still repeat the client's own requests, and use the token on every node of 0.4.0.

**Binding the token to a node was tested in its best case, and fails.** In the second test below, a token reaches only the node that gave its challenge, once, on the connection of that challenge. So every claim that a token could have is true there. The listed node relays that exchange, and then reads a balance that the client has not requested. No change to tokens alone fixes this, and the designs that can are a new protocol for every request.

**Wrong guess.** This entry claimed that no fix exists without new configuration. A second reader refuted that with the key exchange.

**Tests.** `test_known_issue_listed_node_reuses_a_token_on_another_node` and `test_known_issue_listed_node_sends_its_own_read_with_a_relayed_token` are expected to fail.
