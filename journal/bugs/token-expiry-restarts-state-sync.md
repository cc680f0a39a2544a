# A gateway's state sync failed whenever it outlasted a token

**Found by** a model tester with the history check.

**Symptom.** With a token lifetime of 2 s and a download of 10 s, 43 downloads failed in 45 s, and the gateway never became ready.

**Cause.** A feed connection cannot renew its token, so the node closes it. The gateway reported each closed connection as a failed request, and the download dropped its only source. Any reset did the same.

**Fix.** If a connection that has replied ends, the gateway repeats its open requests on a new one. Only a connection without a reply counts as a failure.

**Still open.** The new connection must reply within the request's timeout of 3 s, and before its own token expires. The tester's script, with round trips of 0.15 s, still fails with a lifetime of 2 s. With 6 s it passed once and failed once on a loaded host, where the unfixed build failed too. The cause of those failures was not traced. Renewing the token on the open connection would avoid the pause, and needs a new feed message.

**Cost.** A source that dies is noticed 0.5 s later.

**Test.** `test_new_gateway_installs_a_snapshot_although_each_feed_connection_ends`.
