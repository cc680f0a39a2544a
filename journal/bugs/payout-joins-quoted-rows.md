# Quotation marks joined two rows of a payout, or dropped one

**Found** by a model tester of the commands. With ditto marks in the department cells of two adjacent rows, the first payee got the second one's amount. With a mark in the last column, the next row was not paid. Both runs exited with 0, and `mesa balances FILE` omitted a wallet.

**Cause.** The check looked for a whole row inside one cell. Two marks in one column leave half a row on each line of the cell. And cells were trimmed first, which removed the line break before a hidden row.

**Fix.** `payout/records.rs` keeps each record's text and untrimmed cells. A record is refused if two of its lines have a wallet and an amount on their own. One such line suffices if the record takes its wallet and its amount from different lines, so an invalid neighbor cannot lend its amount either.
Refusing every line break between the wallet and the amount was rejected, because postal addresses have them. So was the loose test for a payment, which takes `Apt 4` for an amount.

Another model tester put ditto marks in the amount column of a file of two columns. Neither line had an amount, and the cell between the marks was read as one: the next row's wallet id. A payment is now refused if its wallet or amount cell has both a line break and the delimiter. A line break alone is accepted, because pasted cells end with one.

**Cost.** A single mark in the last cell of a file is now refused. It used to be read as an empty cell.

**Tests.** `stray_quotation_marks_neither_join_nor_drop_rows`, `postal_addresses_of_several_lines_are_accepted`, `wallet_lists_are_read_whole_or_refused`.
