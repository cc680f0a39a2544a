# A restore did not say that `peers.json` had changed

- **Found by** a model tester of the operator's tools.
- **Symptom.** After a change that only removed a validator, `recover from-archive` printed no addresses, and `--initialize` failed with "5 peer addresses are configured, expected 4".
- **Cause.** The list was printed only if a change had given an address.
- **Fix.** It is printed whenever the ids or an address differ from the genesis, and names the old entry of each validator without a new address.
- **Test.** `clients_audits_archives_and_a_restore_follow_two_changes`. With the earlier binary, its first restore printed no list.
