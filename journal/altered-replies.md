# The test of a validator that lies in every field

Earlier tests each altered the field of one known bug. `python/tests/test_altered_replies.py` records the replies of an operation, and then repeats it once for each field and each of three faults: another value, no value, and the value of another wallet's earlier operation.
The operations are a transfer, a capture, a payout with a paid row, and a transfer in Python, on public and on private nodes. That makes about 4,000 cases. Each has its own wallets, so 16 run at a time and none depends on another.

It found no wrong payment. It found [the lies that made commands fail](bugs/first-node-makes-commands-fail.md), and that [an old slot](bugs/reported-slot-sets-deadlines.md) made a payout expire.

It does not cover lies in two fields, altered errors or notifications, the queue or TypeScript. A number changes only by 1. The Rust library is covered only through the commands. On a private node, Python has a participant's key, because it otherwise trusts the node.

Under load, the commands first avoided the slow faulty validator, and under a third of the faults reached them. The correct nodes now sit behind relays in the same process, which open after its first reply. The clients get the chain id, because its selection timed out at a load average of 280.

With a dev build, on 32 shared cores at a load average of about 170, it took 273 s with 32 cases at a time and without those relays. It is a concurrent step of CI, so it does not lengthen `python/check`.

One case depended on timing, and failed a run of CI. A payout refused a height that the node could not prove, and a height that is overstated by 1 is provable only if another block has been confirmed meanwhile. For a while the test accepted that refusal, and a stop after a contradiction. Both are [fixed](bugs/false-state-stops-payout.md), and it accepts neither.
