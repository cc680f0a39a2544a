# A validator on a resumed host served old state as current

- **Found by** a model tester of the contracts, by reading, and shown with an emulated suspension by a model tester of the clients.
- **Symptom.** For up to 2 s after the host resumed, `getTransaction` at `confirmed` answered null for a finalized payment, without `stale`.
- **Cause.** The stall detector used `CLOCK_MONOTONIC`, which stops during a suspension.
- **Fix.** It uses `CLOCK_BOOTTIME`. An archive's server has the same detector. The system time was rejected, because a step back would hide later stalls.
- **Test.** `a_suspension_of_the_host_is_a_stall` replaces `clock_gettime` with one that advances only `CLOCK_BOOTTIME`, because a test cannot suspend the kernel. It fails with `CLOCK_MONOTONIC`.
