# One address stopped all submissions through closed connections

**Found by** a model tester of the RPC server.

**Symptom.** One address opened 190 connections a second, posted 64 KiB of invalid signatures on each, and closed it. It held 96 MiB of the 32 MiB queue, and 213 of 220 payments of another address were refused.

**Cause.** A queued job outlived its connection, and each new connection had a new reserve, up to three times the capacity, where every reserve ends. An address without an open connection also lost its record of what it held.

**Fix.** An address's record lasts while anything is charged to it. When a connection has no fair share left, the jobs of its address's closed connections are discarded, and those of all closed connections if the capacity is still exhausted.
The number of closed connections with jobs is bounded too, because each turn visits them all. Awaited transactions of closed connections are swept at the same point, instead of after the reserves end.

**Rejected.** Discarding at every disconnection breaks clients that submit and disconnect.

**Cost.** Under overload, a submission whose connection closed before its response may not be admitted.

**Test.** `closed_connections_of_one_address_displace_no_other_submission` in `crates/rpc/tests/memory`.
