# A payout paid a single subtotal, and other rows that were not meant as payments

**Found** in the manual's limits, and reproduced by a model tester of the commands: 11.00, 21.00, `Razem` 32.00 with an address, and a further row.

**Cause.** One sum in the middle of a file counted as a coincidence, because salaries of 1,000, 1,000 and 2,000 begin ordinary files.

**Fix.** Only round amounts coincide often. The row now needs `--not-total` if it is at least 20 times the greatest common divisor of its terms, or if that divisor is not round.
The first fix lacked the second condition, and a model tester had the subtotal of two salaries of 1,234.56 paid. Using the largest power of ten as the divisor was rejected, because it refuses 3,300, 3,300 and 6,600.

**Cost.** Payments of 1,200, 1,300 and 2,500 at the start of a file need `--not-total`.

**An inner group.** A lone subtotal was still paid if its group touched neither end of the file. Comparing each row with every adjacent range would refuse most large files: a row equals such a sum by chance about once in `mean / divisor` cases, for the mean and the greatest common divisor of the terms. So such a row needs `--not-total` if that ratio is at least 100 times the file's row count. Salaries of 3,000 with cents are covered up to 3,000 rows.
A fixed limit on the file's size was not built, because it ignores how round the amounts are.
Of 500 files with uniformly random amounts, the rule refused none with 10 rows up to 30.00, 50 rows up to 150.00 or 5,000.00, or 300 rows up to 900.00. With 300 rows up to 5.00, all rules together refused 3.

A model tester of that rule had 49.99, 50.00 and 99.99 refused, and three thirds before 1,000.00, because real amounts are not uniform. A round sum is now a payment, and the divisor is also computed with prices rounded up.
The tester also had an inner subtotal of two salaries of 1,234.56 paid. That stays a limit. Refusing every inner sum with an unround divisor would refuse files of one rate times small quantities, such as dividends, in which most rows can be such a sum.

**A first group of one row.** A model tester had every subtotal of 555.10, `Razem` 555.10, 134.90, 245.95, `Razem` 380.85 accepted. A sum needed two terms, so no first group was found, and the exception for prices covered the rest. The tester also refuted that this has no fix: two rows with one text, each with the sum of the rows since the previous one, are evidence that needs no divisor. They now need `--not-total`, unless every group has one row.

**Isolated subtotals of prices, or with a round sum,** were examined again, and stay payments. 134.90, 245.95 and 380.85 could be refused because the sum is no price itself. But refunds of one or two items from a catalog have that shape: a model of this rule refused 10.5% of 2,000 such files with 10 rows and 5 prices, 2.9% with 10 prices, and 7.9% with 30 rows and 10 prices. And 1,234.57, 765.43 and 2,000.00 are also two shares of one rent, and the next tenant's. A true subtotal of unround amounts is rarely round.

A model's second reading found that the code matches this, and that the argument holds for the amounts alone. It did not reproduce the percentages. The argument omits the other cells: an address that is filled down from the adjacent payee, or an empty cell, counts only for the sum of all preceding rows. Either could also end the exception for prices and round sums in `find_inner_sum_lines`. It was not built, because correct files have those cells too: two refunds to one customer, or one row without a reference. In a model of that rule with 2,000 files of refunds for one or two items each, it refused 18 more with 10 rows, 5 prices and an empty cell in a tenth of the rows, and 3 more with 10 prices. It refused 40 more with 5 prices if a fifth of the rows repeat the preceding payee, and 27 more with 30 rows, 10 prices and both.

**Tests.** `subtotals_after_a_group_of_one_row_are_refused`, `label_word_or_sum_alone_is_a_payment`, `total_row_with_an_unknown_label_and_its_own_address_is_refused`, `few_files_have_an_inner_sum_by_chance`.

## What has no fix

In each case, the same input is also a correct payout, so any refusal would hit it too.

| Input | The correct payout that equals it |
| --- | --- |
| An outdated total with an address and an unknown label, or one subtotal that a file of its length often has by chance, such as one of round or equal amounts | A payment to a payee of that name. `--expect-total` and `--expect-rows` supply what the file lacks |
| `DO NOT PAY` in a name or a reference | Those cells are free text in any language. A list of phrases would be incomplete, and a `status` column states this |
| A copy with new references, over five days after its payment | A weekly payout. Payment ids tell the two apart |
| A copy with a `--since` after its payment | The user has excluded those blocks, which may be pruned. Other payouts' journals were not used instead, because they cover only one machine |
