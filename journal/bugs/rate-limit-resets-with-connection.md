# The rate limits ended with a client's last connection

**Found by** a model tester of gateways.

**Symptom.** With one HTTP connection per request, one token had 54,000 transactions admitted in 0.46 s, against a limit of 10,000 a second.

**Cause.** The table held only weak references to the state of a token or an address.

**Fix.** It keeps that state until the rates of transactions and of calls have covered its requests.

**Cost.** None.

**Tests.** `transaction_rate_outlasts_the_connections_of_its_address`.
