# A total row, a shifted row or a leg with a comma paid wrongly

**Found** by a model tester of the commands: `Total,3,2640.50` paid the whole payroll to wallet 3, `4100;3;2;980.00;` paid wallet 3, and `--leg alice,bob,1,000` paid 1 of asset 0.

**Cause.** Each input has two valid readings, and the parser took the first.

**Fix.** `payout/totals.rs` refuses a row that has the sum of the others and a second sign: a label, an empty cell, a lone id among addresses, or a count as its id. The sum alone was rejected, because 10, 20 and 30 is an ordinary list.
A row with extra cells is refused if it is also valid when shifted, with any delimiter; refusing every trailing delimiter would hit ordinary exports. After a whole amount, a leg's asset id must be written `id:N`.

**Cost.** None for ordinary files.

**Tests.** `total_rows_are_refused_and_similar_payments_are_not`, `shifted_row_is_refused_with_every_delimiter`, `leg_whose_amount_may_contain_a_comma_is_refused`.

**Regression,** found by a model tester of this fix. A row with an address was refused for the name `Soma Das` or the reference `Lump sum`, if its amount equalled the sum above it, because one of two words made a label.
With an address, every word must now belong to a label, and the given names `Soma` and `Suma` do not count.

The next model tester showed that this paid `Total EUR` and `Batch total` again. A cell of two words with `total` or `subtotal` is now always a label. A payee such as `Total SA` is refused if its amount equals the sum above it, and is paid once the row is moved or renamed.

A third model tester found that, with an address, `Grand Total EUR` and `Summe EUR` were paid, as was `Total` below a payee whose name has a label word. Two changes of the word rules had each traded one error for the other, because a refusal had no remedy but an edit.

**Final rule.** A label word anywhere counts if the row has the sum of the rows directly above it, so subtotals are found too. A cell that is only a label counts with any amount, for an outdated total. In any language, the sum of all rows counts with an empty cell or a wallet column that was filled down. Counting every repeated payee refused the rows 1, 5 and 6 of an existing test, so the text beside it must differ.
`--not-total=LINE` confirms a payment. It fails for a line that needs no confirmation, so a script cannot keep it for next month's file.

**Cost.** `Soma Das` needs a confirmation if the amount equals that of the rows directly above. A total in an unlisted language, with every cell filled and a new address, cannot be told from a payment.

**Tests.** `total_row_with_an_address_is_refused`, whose cases include those of the former expected failure; `label_word_or_sum_alone_is_a_payment`; `confirmation_covers_only_its_line`.

A fourth model tester found that the references `Total 2026` and `38 total` counted with any amount. A cell with a digit now needs the sum.
