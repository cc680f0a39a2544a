# A web page could read a private ledger through the status page

**Found by** a model tester of the interfaces.

**Symptom.** `GET /lookup/getBalance` with `Host: rebound.test` returned any balance, so DNS rebinding exposed the ledger to a page in an operator's browser.

**Cause.** A request counted as local by its listener and its proxy headers alone. A same-origin GET has no `Origin`.

**Fix.** A local request also needs a `Host` that is `localhost` or a loopback address. That covers the RPC port too, where it recognizes tunnels and proxies that pass the client's `Host` on.

**Cost.** A client that reaches a loopback listener under another name needs a token.

**Tests.** `only_a_loopback_host_needs_no_token_by_default`.
