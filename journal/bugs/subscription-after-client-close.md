# A Python subscription failed after its client was closed

- **Found by** a model that fixed the clients' recovery.
- **Symptom.** With several addresses, an open subscription raised `RuntimeError` after `client.close()`, although each subscription is closed separately.
- **Cause.** Without the shared connection's probes, a pause of 0.3 s starts an attempt on the next address. The closed client refused the socket, and that error cancelled the attempt on the open one.
- **Fix.** While a socket is open, that refusal fails only its own attempt. A subscription that loses its socket after the close still raises `RuntimeError`, as with one address.
- **Test.** `test_subscription_with_several_addresses_outlasts_its_client`.
