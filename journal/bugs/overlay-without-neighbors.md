# A change could split the overlay

**Found** by a model tester of validator changes. Above 64 validators, removing a row stranded a joiner, and keeping four unrelated ids stopped the ledger.

**Cause.** The grid is fixed by id, a removed id relays nothing, and nothing checked the members that remain.

**Fix.** The commands refuse a set whose members are not connected through rows and columns. Rebuilding the grid from the members would give two builds different topologies during an upgrade. Requiring a common neighbor for every pair was rejected, because removing two validators on opposite corners already breaks that. The check is in the commands, not in `check_change`, so that the client does not depend on the overlay.

**Cost.** Some large removals need other ids, or several changes.

**Test.** `an_overlay_must_link_all_members` in `crates/cli/src/commands/admin/change_checks.rs`.
