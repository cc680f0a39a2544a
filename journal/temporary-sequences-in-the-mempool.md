# Temporary sequences and deadlines in the mempool

Every limit of the write path was per nonce sequence, and a wallet had two. From rules version 7 it has any number, and a transaction of one needs no record to be admitted.

## What identifies a transaction

`Envelope.expiry_slot` held milliseconds from transaction version 5, and `Envelope::get_sequence` ignored temporary sequences. Both compiled, and both were wrong: such a transaction never expired, and took a wallet nonce's place in every table.
The expiry is now an enum, and nodes use `TransactionSummary`. A sequence's name follows the instruction and depends on the key, so a summary costs a decoding and one hash for those versions, and nothing for earlier ones. A `SequenceId` grew from 8 to 24 bytes, but a permanent one still hashes as one word.

## What a key's sequences share

| Limit | Per sequence, it would allow | Decision |
| --- | --- | --- |
| Unconfirmed entries per paid fee | 16 unpaid openings per name, without end | One allowance and one "unpaid" bit per key: four senders per wallet. The prediction counts the key's unconfirmed entries |
| Pending fees | A full outbox with the funds for one fee | Summed per key. Those behind a nonce gap count only against other blocked ones, so a lost transaction refuses no other worker |
| The outbox and a gateway's table | Every sequence is a small sender, so one wallet takes the reserve | Counted per key |
| The lane | Every opening has a leading nonce, so openings that no leader packs fill the lane for 32 slots | The origin counts the key's pending entries against its allowance, and against half of the lane |
| Turns in the origin's round, and the light senders of a throttled block | | Still per sequence. An opening costs two fees, as a funded wallet does, and sharing would let one worker's backlog delay the others |

An allowance per public key would need an unbounded table, because forgetting one grants unpaid entries. So the senders are "the wallet's `key`" and "any other key". A transaction whose own block rotates its key is attributed to the second, which costs that rotation's fee.

A sequence that waits for the shared allowance is retried in every slot, because the confirmation that frees it may be another sequence's.

## Time

A leader already had its timestamp before packing. The origin and admission compare only with the last confirmed block, so a transaction stays pending through an outage, and ends as `expired` with the first confirmed block that has reached its deadline.
A sequence that is too long for the confirmed time is refused, although a later block might accept it: block times never fall, so no admitted transaction can then be rejected for that.

Admission does not refuse a payment for `no_payment_log`. It pays its fee like any failure, and a refusal would break a reservation and a payment that are sent together.

## Payment ids in the benchmark

A position must still be retained when its payment runs, but the generator signed minutes ahead. Logs for a whole peak of 30 minutes would need 40M records, five times the default capacity. Each log therefore holds one minute of its wallet's payments, 1.75M records at 300,000 tx/s. A longer run signs at most 30 s ahead, and reads the logs' ends every 5 s.
