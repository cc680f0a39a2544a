# Without a clock quorum, abandoned blocks filled the disks

**Found by** a model tester of consensus, with one of four validators stopped and another's clock 10 s ahead.

**Symptom.** At 1,000 tx/s, each validator's directory grew by 900 MiB in 50 s. Small disks filled, and the ledger then stayed down after the clock was corrected.

**Cause.** After its fallback block, each leader packed the backlog into its other three slots. Every validator stored those blocks and refused them (A4), and the next leader packed the same transactions.

**Fix.** Rule P8: after eight such windows, a leader sends one block of at most 8 KiB, and continues only once that is certified. It changes only what a leader proposes, so it needs no rules version. Leaders of 0.4.0 still send the backlog.

Rejected on paper:

- Not storing a refused block. It is acked once it is certified, and must then be on the disk.
- Three empty or small blocks. A window with a last block is checked for omissions, so W7 and S6 would penalize every honest leader.
- An empty probe. If the leader's clock is behind, that is a fallback block, and proves nothing.
- Probing after one fallback block. One faulty leader could then make its successor miss a deadline.
- The leader's own `NoQuorum` fault as the condition. A leader whose clock is behind may not have it.

**Cost.** The first window after the correction waits for one certificate. A log still grows by 8 KB per window. On four processes with the tester's load, a directory grew by 6 MiB in 40 s, and the ledger was ready 0.4 s after the correction.

**Test.** `leaders_do_not_repeat_a_backlog_while_clocks_lack_a_quorum`.
