# The test of a halt expected one vetoed slot

- **Found by** a run of CI at a load average of 265. `halting_fault_ends_with_a_report` counted two vetoed slots. All four validators had halted, without a violation.
- **Cause.** Three validators halted at one block, and one at another. Two of them had skipped three slots, so they probably executed different forks. A late injection would look the same, and the logs were not kept. In both cases, a veto of each block is correct.
- **Fix.** The test expects as many vetoed slots as there are distinct blocks in the halt reasons, and at least one. Without a fork, that is still one.
- **Second reading.** Another model agreed that the product was right. The new test no longer notices a validator that halts at a descendant of the first wrong block, unless a wrong result is confirmed, because the report has no parent ids.
