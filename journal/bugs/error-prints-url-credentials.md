# Connection errors printed the password and the query of a URL

**Found by** a model tester of other systems' bug reports.

**Symptom.** `mesa status --rpc http://bank:PASSWORD@host/?key=SECRET` printed both secrets. The three libraries did too.

**Cause.** Errors named a node by its address as given.

**Fix.** Errors and logs show only a URL's scheme, host and port. The first fix kept the path, which can be an API key, and took a password with an unescaped `/` or `?` for the host. An address with an `@` after its apparent host, or with a port that is not a number, now shows only its scheme.
Python's URL parser and PostgreSQL driver printed such a password as an invalid port. Gateways and validators logged the addresses in their configurations.

**Cost.** Messages no longer tell apart the nodes behind one proxy's paths.

**Test.** `errors_show_only_the_host_of_a_url`, `python/tests/test_credentials.py`, and "an error has no secret of a gateway's URL". The nodes' logs have no test.
