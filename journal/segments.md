# Segments and a change log

**Problem.** With 200M wallets a full snapshot took 28.8 GB and 258 s, up to three lay on the disk, and a restart executed every block since the last ([full-state.md](full-state.md)). Diffs saved writes, but each one read and hashed the whole state, so they could not be frequent. All were copied from the chain store, which is to become the only copy in memory.

**Decision.** A snapshot is a manifest of subtree roots and a batch of changed words, both from the auditor. Segments are advanced in place by rotations. [The manual](../docs/storage.md#snapshots) has the rules.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When does the auditor record roots? | At planned batch ends; after every block | After every block. A batch can end only at a block that is the root of a confirmation, which is known 33 blocks after its execution. The roots of the global tables are one copy of 18 KB at 200M wallets |
| Where does a batch end? | Every 64 blocks, equal on all nodes, so that a third of the stake can vouch for its hash; on the snapshot schedule | On the schedule, at least 3 s apart. Each publication makes the history durable and writes an index run, and 64 blocks would give six times as many runs at 100,000 tx/s (computed). Words are absolute and reverts stay listed, so a batch applies to any state within it. A peer's changes to one segment are then verified against the manifest's root, and need no vouching |
| How are records packed? | The typed forms of `memory`, 48 and 16 bytes with an overflow table; by column | By column of 4 bytes, as offsets from a minimum with exceptions. It knows no table, so version 7's six tables needed no storage code, and a hold or a trade key costs only its own bytes |
| How is a word logged? | 12 fixed bytes; gap and value without high zeros | The second, which makes rotations rarer |
| How is a batch compared with the auditor's changes? | Keep the changes, 290 bytes per transfer; a sum of hashes | A sum of `hash(position, after) - hash(position, before)` over every word of every written record. It telescopes to the last values, and shares no step with the selection, sorting and encoding of words |
| One file per table? | Yes; books grouped | 1,024 markets would make 2,048 files, so 64 markets share one |
| One copy of every state? | Yes; two up to 2 GiB | Two up to 2 GiB. Otherwise a single validator that prunes would lose its state to one bad sector, which 0.5.0 survived |
| How does a running node replace a segment that no file restores? | Restart and sync; copy the chain store; export from the auditor | Export from the auditor, one page at a time while blocks execute. The batches that span the export overwrite whatever changed, and the root decides. A restart would discard the only good copy if no peer has one |
| How do old snapshots migrate? | Read both formats for good; import at the start | Import at the start, so there is one way to load. A manifest takes the old file's name in one rename, and every reader of the specified encoding accepts it |

## Measurements

One validator on 8 pinned cores with AVX-512, 32M wallets and 64M accounts (4.6 GB of records), with [`full_state.py`](../experiments/storage-scale/full_state.py). Each figure is one run. The host had a load average of 56 to 690 on 32 cores, 0.5.0 was a release build and the new code a development build, so CPU time is more reliable than elapsed time.

| | 0.5.0 | Segments |
| --- | --- | --- |
| One copy of the state | 4.61 GB | 1.68 GB: 35.5 bytes per wallet, and 8.5 per account, since the benchmark's accounts are regular. A test with random fields takes up to 40 and 16 |
| Peak of `snapshots/` | 4.69 GB with one full snapshot and a diff, and three full ones later (computed: 13.8 GB) | 1.78 GB during a rotation, with only 0.1 GB of log |
| Publishing a snapshot | 51 s for a full one, 25 s for a diff | 0.06 to 1.2 s, for up to 3 MB of changes |
| A rotation, with its scan | | 38 s, and about 16 s of CPU |
| From SIGKILL to ready, with a cold page cache | 13.7 s and 44 s of CPU, replaying about 5,000 log records at 50,000 tx/s | 3.9 s and 8.4 s of CPU with 205 records; 8.3 s and 20 s of CPU with 15,000 records and 0.47M transfers |
| The same, until the state is loaded | | 3.3 and 4.3 s |
| Importing the directory of 0.5.0 | | 5.9 s |

Linear extrapolation to 200M wallets gives 10.5 to 14.4 GB of segments, under 18 GB with the log, 100 s of CPU per rotation, and a load of 20 to 27 s on such a busy host. None of that has been run.

**The latency during batches and rotations is not measured.** Both runs at 50,000 tx/s confirmed only about a tenth of the load, at load averages of 160 to 690. In a sample of the second, the signature workers waited for a core over ten times as long as they ran. The run of 0.5.0, at a load average of 130 to 180, confirmed everything, so a quiet machine must rule out a regression.

## What went wrong

- After a repair, the next rotation chose a snapshot below the repaired file, met the same damaged batch, and would have asked for the same repair without end. A rotation's target is now at least the highest segment file.
- The auditor's updates were first keyed by `result_hash`. With the gate removed and a wrong receipt, the state was right but no update matched, and snapshots stopped. They are keyed by block and `state_hash`.
- A damaged sidecar left a small state with one generation until the next regular rotation, an interrupted rotation began anew at a later height, and manifests that were withdrawn for a segment's damage stayed withdrawn once it was back. A tester found all three.
- Above 64 validators, snapshots were due by the number of accounts. With 3 s instead of 30 between them, a small idle state would have been rotated every 3 s. They are now due after 30 s of blocks.

## What is given up

- A snapshot no longer shows a wrong record in the chain store. Only a read of it does.
- A large state that is damaged while its node is stopped needs a peer, or the genesis and all blocks. A salvage of blocks above a hole cannot start from that node's earlier state.
- A reader of the whole encoding, such as a peer of 0.5.0 or an upload to a history store, holds the replaced segments open. If it outlasts a rotation, the disk briefly has two copies.
- An import needs the space of the segments beside the old file.
