# Only the first address of a peer's name was dialed

**Found** by model testers of the environment and of library contracts. With IPv6 packets dropped, a restarted validator never rejoined.

**Cause.** One timeout covered sequential attempts on all addresses, and every dial began with the first.

**Fix.** Dials and queries start an attempt on each address, 100 ms apart, each with its own timeout.

**Cost.** A name whose first address refuses connects 100 ms later.

**Test.** `an_address_that_drops_packets_does_not_hide_the_next_one` in `crates/network/src/transport/socket.rs`.
