# Another party's text was not shown as it is

**Found** by model testers of the commands and of the environment.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `INV-1;=1+1;` became a formula where the list separator is `;` | Only the start of a cell was checked | Prefix each part after a delimiter or a line end |
| `statement` wrote a payer's escape sequence to the terminal | CSV on stdout was never escaped | Escape it on a terminal. Direction marks count as controls, also in JSON |
| Terms did not tell two assets named EUR apart | Only the symbol was printed | Add the id if the symbol is shared |

**Cost.** A reference such as `a;-1` is exported as `a;'-1`.

**Tests.** `no_part_of_a_cell_is_a_formula`, `reference_reaches_no_terminal_as_a_control_sequence`, `funds_name_the_id_of_an_asset_whose_symbol_is_shared`.
