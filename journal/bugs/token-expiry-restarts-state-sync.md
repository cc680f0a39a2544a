# A gateway's state sync failed whenever it outlasted a token

**Found by** a model tester with the history check.

**Symptom.** With a token lifetime of 2 s and a download of 10 s, 43 downloads failed in 45 s, and the gateway never became ready.

**Cause.** A feed connection cannot renew its token, so the node closes it. The gateway reported each closed connection as a failed request, and the download dropped its only source. Any reset did the same.

**First fix.** If a connection that has replied ends, the gateway repeats its open requests on a new one. The tester's script, with round trips of 0.15 s, still failed with a lifetime of 2 s.

**Why.** The script showed downloads of only 5 to 8 MB/s, and the rest is from reading the code. A token's expiry is a whole second, so it lasts 1 to 2 s. The gateway waited 0.5 s after the end of a connection, fetched a token, opened the feed, and checked the validator's identity on a second connection before it sent a request. That check takes about six round trips on a private node. So little of each token's time was left for data, and one connection whose token expired before the first reply dropped the source.

**Second fix.** The requests leave at once, and only the delivery of their replies waits for the check. The 0.5 s now count from the start of the previous connection. After a reply, a link opens up to three connections before it reports a failure. In one run with one validator, the script's gateway downloaded 15 MB/s and was ready after 31 s. The earlier build's was not after 45 s.

**Rejected.** Renewing the token on the open connection would avoid the pauses, but needs a new feed message.

**Limit.** A token must still outlast two round trips and one chunk of 1 MiB, and the pauses count against the download's minimum rate.

**Cost.** A source that dies is noticed up to 1 s later than before the first fix.

**Tests.** `test_new_gateway_installs_a_snapshot_although_each_feed_connection_ends`, `a_link_that_has_replied_fails_only_after_three_connections_without_a_reply`, `a_request_does_not_wait_for_the_check_of_the_validator_but_its_reply_does`.
