# Open faults of state sync and overload control

Testers who wrote none of the code found these on real processes, at load averages of 115 to 300. None lost data or gave a wrong answer. None has a test yet.

| Steps | Result | Cause |
| --- | --- | --- |
| Damage one segment on each of three sources, and start an empty validator | It excludes all three, although they repair themselves within 10 s. It logs only `no source has sent a state`. A restart syncs in 3 s | **Fixed:** an excluded source is asked once more after 120 s |
| A validator with 32 MiB of segments and 80 MB free returns after its peers have pruned | It demands 99.7 MB, and stays `catching_up` | `select_placement` assumes 55% of the canonical size, and this state packs smaller |
| Overload a gateway for 12 s with 32 clients that retry, beside light clients | In one of two runs, confirmations nearly stopped for 3 s | Not found. The machine was starved |
| Start an empty validator without `genesis.snapshot` among peers of 0.5.0 | It says only that it downloads a state | The message should name the remedy: restore the file, or upgrade a peer |
| `mesa audit` on a genesis directory with a missing segment | It calls the manifest corrupt, and names a `SegmentId` | The message should name the file |

Found by reading:

- A rotation replaces segments before the invariant scan's verdict. A state above 2 GiB has no earlier copy by then.
- A replacement in place withdraws the node's own manifests before the new state is complete.

`consecutive_servers_cannot_stall_a_catch_up` failed at one commit, where the catch-up beside 13 stalling servers took over its 1,000 ms. It passes at later ones, which did not address it, so that bound has little margin.

## Tests that fail on starved cores

`queued_reads_do_not_time_out` failed on starved cores, through a bug of the client. A read that waited for one of the 1,024 permits was charged the time for which the node had been silent, and a node is also silent while a paused caller has sent nothing. Logging the timed-out call showed a timeout of 0 ns, after three wrong guesses (the test's link, tokio's cooperative budget, and answers out of order). That time now counts only after another call has timed out. The test then failed once more: a paused caller's timers also run for the requests that it has not sent yet. A timeout now has eight steps, and a pause counts as one.

`download_may_take_longer_than_the_request_timeout_unless_it_trickles` failed once beside a second test suite.
