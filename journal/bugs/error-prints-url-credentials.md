# Connection errors printed the password and the query of a URL

**Found by** a model tester of other systems' bug reports.

**Symptom.** `mesa status --rpc http://bank:PASSWORD@host/?key=SECRET` printed both secrets. The three libraries did too.

**Cause.** Errors named a node by its address as given.

**Fix.** Errors omit a URL's user, password and query. The path stays, because it tells the nodes behind one proxy apart.

**Cost.** None.

**Test.** `errors_omit_the_password_and_the_query_of_a_url`, `test_an_error_omits_the_password_and_the_query`, and "an error has no secret of a gateway's URL".
