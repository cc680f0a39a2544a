# Commands accept only what they understand or can verify

## The problem

Two designs kept producing wrong payments.

**The payout reader listed bad values.** It knew 26 currency codes and five signs, deleted every other character of a title, and ignored unknown columns and title lines. Ten small files were each paid with exit status 0:
a `Payout Currency` of KES, a second currency column, `Amount (₦)`, `Amount (¢)`, the title `All amounts in cents`, another payer, a debit, a cancelled row, a date in 2099 and a row that began with `#`. Every earlier fix had added one more bad value.

**Commands inferred an absence from one node.** That node could hide a settlement, a hold or a guardian. The payout only warned, and not at all with one listed node.

## Files

| Option | Result |
| --- | --- |
| Longer lists: all of ISO 4217, Unicode's currency signs, words such as `cancelled` | Not built. It fixes the ten files, but not `Beträge in Tausend` or `storniert` |
| Refuse every further column and every title | Not built. Users would ignore `status` or `from` once in a script, and a later cancelled row would be paid |
| Skip the rows that are not payable | Not built. An unknown spelling of `approved` would drop a payment silently |
| **Give each column a role with its good values, and refuse the rest** | Chosen. The ten files are refused, and their ten payable twins are paid without an option |

`--ignore-column` and `--ignore-line` name a part by its text. With a line number, a script would ignore next month's `All amounts in cents`. A line with a wallet or an amount in its column cannot be ignored.
A review showed that this was too little: the printed option dropped a payment, with exit status 0, if its row was quoted as one cell, had another delimiter, was shifted by two columns or had `#N/A` in both. A second header with `amount (EUR)` was paid in USD. None of these lines can be ignored now.
The review also found that `Bonus Q4 2027` and `2027 March payroll` passed in January 2027. A month or a quarter is now in the current year unless its line names only earlier ones.

A title is understood if each word is neutral, the rows' asset or a past date. Nothing distinguishes a company's name from an unknown currency, so `Acme payroll` needs the option. `Note` and `Remarks` columns need one too, because their text can say anything.
`all` is neutral only as the first word, since ALL is the Albanian lek. The old reader accepted `$` for every symbol that ends in D, including GOLD.

On 66 generated variants of a plain file, ff3b092f and this design differ in three outcomes: an unknown column, a title with a name, and a comment with a name. Each is now refused with its option. None of those, and none of 75 variants of a file with payer, status and date columns, is misread.
Dates such as `05/01/2027`, of which one reading is in the future, and serial numbers are refused with their cause.

The hosts file refused eight header words. It now accepts addresses, qualified names and plain names with a digit. Legs, descriptions, change files, drafts and configurations already had closed grammars.

**One list of bad values remains: the labels of total rows.** A payee's name is free text, so it has no list of good values. Sums alone would accept an outdated total, and `--expect-total` and `--expect-rows` are the exact check.
At first a sum with its own address and an unknown label, such as `Razem`, was paid, so that the payments 10, 20, 30 needed no option. The two files cannot be told apart, and a refusal costs less than a wrong payment. So a first or last row with the sum of the others is now refused if its words differ from its neighbor's, and so are two or more subtotals. One sum of round amounts in the middle is still paid, because salaries of 1,000, 1,000 and 2,000 begin ordinary files. For the same reason, `DO NOT PAY` in a name or a reference is not noticed.

## Answers

| Command | Unproven input | Now |
| --- | --- | --- |
| `payout`, `resolve` | No further settlement, capture or hold | Over 1/3 of the stake, or `--trust-node` |
| `payout --skip-paid` | The recipient's reference of a capture | Never counts |
| `wallet link`, `wallet find` | Guardians | Proven by the policy's leaf |
| A key file as payee, guardian or issuer | That the wallet has that key | Proven |
| `hold capture` | The hold's reference | Proven, or omitted |
| `order cancel`, `wallet open-account` | The market or asset, after a failed proof | Proven. The fallback served release 0.3.0 |
| `draft sponsor` | No other signer has the sponsor's key now | Stake or `--trust-node` |
| `asset freeze` before rules version 5, with low funds | No deposit in a skipped market | It freezes first, and then needs stake or `--trust-node` to succeed |
| `order replace` | The ids of resting orders | Unchanged: only time priority depends on them |
| `asset unfreeze`, a freeze's draft, before rules version 5 | The list of deposits | Unchanged: no funds move, and version 5 needs no list |
| `admin submit-approvals` | Which validators run | Unchanged: it is one node's view by definition, and the change itself is proven |
| Commands that only read | Everything, without `--verify` | Unchanged: they sign nothing |

A link needs no recent state. Once a proven state has only the user's key and chosen guardians, nobody else can have changed it. A validator of ff3b092f sends no policy leaf, but its wallet record proves that a wallet never had a policy. Only the other wallets then need stake.

The quick start lists one of four validators, so it needed an exception:

- Trusting every loopback address fails for a tunnel or a proxy to another party's node.
- Adding the cluster's other addresses to `--rpc` changes which node every command asks.
- Trusting each port that the network directory configures, the first version, fails too: all hosts use the same ports, so a tunnel to any of them matches.
- **Chosen:** a node is the user's own if its loopback port is in a validator's configuration in `mesa-data`, or beside the key's `wallets` directory, that validator listens for peers only on loopback, and the node serves that directory's chain.

A validator and an archive used to suffice for a payout. An archive has no stake, so that pair now needs the option.
At first a node's id was its own word, so two addresses of one party, even of one without stake, sufficed. Now the id's key must sign a nonce through `getSignedHeight`, which ff3b092f serves. A party that reaches two validators' RPC can still relay both nonces. Only signed answers or a channel bound to the validator's key would stop that; neither is built.

The two expected failures for hidden payments ran on one validator, whose lie is outside the fault model because it has all of the stake. Their replacements run the same trigger on four.

## Cost

Release builds against a fresh cluster of four ff3b092f validators, all on four cores of a host with a load average of 47 to 102, alternately. The rows have a name, a status and a date. Times are in seconds.

| Run | ff3b092f | New |
| --- | --- | --- |
| 10 rows, dry run | 0.06, 0.02, 0.05 | 0.04, 0.04, 0.04 |
| The same with two untrusted validators | 0.04, 0.06, 0.04 | 0.05, 0.06, 0.08 |
| 10 rows, paid | 0.38, 0.41, 0.38 | 0.40, 0.37, 0.36 |
| 100,000 rows, dry run | 1.07, 1.37, 1.18 | 1.56, 1.57, 1.55 |
| 100,000 rows, paid | 9.34, 10.14, 9.22 | 9.94, 10.53, 9.86 |

The checks cost about 4 microseconds per row. The guess that the date formats caused it was mostly wrong: a profile had 42% of the parser's time in splitting the lists of words.
A substring search before the split and a direct parse of ISO dates, measured only together, cut the user CPU time for parsing 100,000 rows from 1.35, 1.37 and 1.27 s to 0.49, 0.57 and 0.55 s (dev profile, alternately, `--expect-rows 1`). The table was not measured again.
A key file as a payee costs one more account proof, which was not timed.
