# A recovery's archive was public, or served a dropped validator

- **Found by** a model tester of the operator's tools.
- **Symptoms.** With the word `tuning` anywhere in `archive.toml`, `retire` silently left the archive of a private chain public. With the default `access`, it omitted `participant_keys`. The key of a dropped validator read the whole ended chain.
- **Causes.** `retire` searched the text instead of parsing it, and returned early unless the validator was private. The server took its participants from the ended chain's last set.
- **Fix.** `retire` adds each of the two keys that `[tuning.rpc]` lacks. It does not copy `access = "public"`. An ended chain counts only the validators of the successor's genesis.
- **Cost.** If `[tuning.rpc]` exists and lacks a key, the file is written again without its comments. A validator that the successor removes later stays a participant of the archive.
- **Tests.** `the_archive_gets_the_access_settings_that_its_configuration_lacks` and `a_dropped_validator_is_no_participant_of_the_sealed_archive`.
