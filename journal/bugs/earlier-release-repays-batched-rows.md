# An earlier release paid batched rows and payment ids again

On a network that ff3b092f had created and that then activated rules version 5, its `mesa payout` paid two kinds of rows a second time:

- A row of a batch, whose reference it reads as empty. It refused a whole copy only through its five-day rule, and paid a file with one of those rows.
- A row with a `payment_id`. It ignores that column, and `x` does not match `x id=P1`. An unchanged copy of the file sufficed.

| Option | Verdict |
| --- | --- |
| An upgrade note | Rejected. One forgotten machine pays twice |
| Make both features optional everywhere | Rejected. ff3b092f cannot decode a version 2 genesis, so new networks are safe |
| Require `--payers-upgraded` with a version 1 genesis | Chosen. Without it, rows are single transfers, and a `payment_id` column is refused |

`ids_and_batches_need_upgraded_payers_on_a_network_of_an_earlier_release` tests it.
