# A gateway's download never ended while its feed kept closing

With state sync by segments, `test_new_gateway_installs_a_snapshot_although_each_feed_connection_ends` timed out. Its proxy closes each connection after one sync request, and a link waited 500 ms between connections. A download now takes a request per segment, so it outlasted its height on a source that kept one for about 2 s.

The first guess was that concurrent requests were all repeated on each new connection. Repeating only one did not help, and was dropped. A link now reconnects after 20 ms if its connection has delivered a sync reply.
