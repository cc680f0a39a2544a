# A recovery's archive was public, or served a dropped validator

- **Found by** a model tester of the operator's tools.
- **Symptoms.** With the word `tuning` anywhere in `archive.toml`, `retire` silently left the archive of a private chain public. With the default `access`, it omitted `participant_keys`. The key of a dropped validator read the whole ended chain.
- **Causes.** `retire` searched the text instead of parsing it, and returned early unless the validator was private. The server took its participants from the ended chain's last set.
- **Fix.** `retire` adds each of the two keys that `[tuning.rpc]` lacks. It does not copy `access = "public"`. An ended chain counts only `participant_keys`.
- **Wrong guess.** The first fix counted the validators of the successor's genesis. A key that the successor removed later, such as a stolen one, then read the archive for good, because that follows no chain.
- **Cost.** If `[tuning.rpc]` exists and lacks a key, the file is written again without its comments. A validator's key needs an entry in the archive's `participant_keys`.
- **Tests.** `the_archive_gets_the_access_settings_that_its_configuration_lacks` and `only_a_listed_validator_is_a_participant_of_the_sealed_archive`.
