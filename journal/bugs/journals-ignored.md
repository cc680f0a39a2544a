# Commands ignored some journals, and could not read a torn one

**Found** by model testers of the commands and of the known bugs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| While a transfer hung, `resolve` reported nothing, and its repetition paid twice | Locked journals were skipped | `resolve` fails, and an equal instruction is refused unless it has the same nonce |
| After two restores, an interrupted transfer paid twice | Only the previous chain's journals were read | Read those of every chain whose addresses the genesis inherits |
| A zeroed page in the last line blocked the wallet | Only a missing newline counted as torn | JSON has no zero byte, so a last line with one is torn too |

**Cost.** `--old-archive` serves only the direct predecessor, whose last height the genesis names.

**Tests.** `running_command_fails_resolve_and_blocks_its_repetition`, `every_restored_chain_with_journals_is_a_predecessor`, `torn_last_line_is_overwritten`.
