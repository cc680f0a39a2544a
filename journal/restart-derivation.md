# What a restart derives, and what it refuses

## One schedule

A running validator dropped the last block before the third-newest epoch, and a snapshot kept it. After a gap of over an epoch, only a restarted validator counted the gap's windows as missed.
It expected another leader and dropped a confirmed block without a message: 0 blocks in 60 s after a restart of 16 simulated validators, against 3,744.

Both now retain ancestors by one condition, and the simulator compares the two derivations at every snapshot. Storing the schedule in the snapshot was the alternative,
but it is outside the state hash, so a validator that syncs could not verify it.

A stored block that breaks a rule is logged as an error. Halting on it was rejected: a block id does not cover its signer, so an export can put a certified block with a wrong leader into every log.

## Exports

A faulty survivor exported a block of rules version 255. Everyone acked it, and its certificate halted them permanently. The plan and the core now skip unsupported versions.

Checking B2 or the operator's approval on a candidate was rejected. Both depend on what one validator holds, so validators would ack different candidates and none would be certified.
A false `confirmed` is harmless there: nobody signs TIMEOUT before the candidate is certified, so every later block extends it.

That let a faulty survivor that led the last window raise the version to any supported one. Dropping every uncertified raise could lose a confirmed block, and a survivor's claim of an approval proves nothing.
An export therefore carries its certified header, and the operators decide about a candidate above that version with one common argument.

A certificate of a block that only a faulty survivor holds still stops the recovery. Ignoring it in the plan would not help, since the survivor can send it after the start.

## Two processes with one key

A second process with an empty disk passed R3, and its peers held evidence of double signing 0.7 s after its start.

| Option | Result |
| --- | --- |
| Repeat the R3 request, and halt on an own signature above the fence | Not built. It misses a first process that is cut off during the recovery and returns later, which is when operators start a replacement |
| **Peers keep the connected process and refuse the other** | Chosen. The second gets no restart reply, and two processes cannot both hold a quorum of peers |

With an overlay, the validators that are not connected to the first process are a quorum, so a start also needs one neighbor's reply. Requiring a third of the neighbors
would tolerate a faulty one, but keep a validator down whenever failures concentrate in its row and column.

The refused process logs the cause and keeps dialing. It does not exit, because a refusal proves nothing: a faulty peer can send one, and so does an honest one until a dead host's connection times out.
