# A command waits for a DNS lookup after it has deleted its journal

- **Found by** a model tester of the clients. Release 0.3.0 has it too.
- **Symptom.** With `--rpc NAME,IP` and a DNS server that does not answer, `transfer` printed `applied` after 1 s and exited after 10 s. A caller's timeout killed it in between. `resolve` then reported no interrupted transaction, and the repeated command paid again.
- **Cause.** `run_future` dropped its runtime, which waits for every running blocking task, including the `getaddrinfo` of a connection attempt that had lost the race.
- **Fix.** `shutdown_background`. The commands run nothing else on blocking threads, so no write is cut short. The other runtimes that are dropped, such as that of `mesa audit`, have no journal, so there a lookup only delays the exit. A kill between the printed outcome and the exit remains possible, so a caller must read the output of a command that it kills.
- **Test.** `a_command_does_not_wait_for_an_abandoned_blocking_task`.
