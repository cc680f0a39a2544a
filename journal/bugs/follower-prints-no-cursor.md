# `order events --follow` prints no cursor after a signal

- **Found by** a model tester of the clients. Release 0.3.0 has it too.
- **Symptom.** The manual says to resume with the options that the command prints when it ends. After SIGINT or SIGTERM, the usual end of `--follow`, it printed none.
- **Cause.** It handled no signal.
- **Fix.** A signal ends the loop between two blocks, and the command prints the cursor and exits with 0. A handler on the command's own runtime would never run while a full pipe blocks the output, so it has a thread, which exits with 1 after 5 s.
- **Test.** `following_order_events_prints_its_cursor_after_a_signal`.
