# A leader's crash stopped payments for half a window with long slots

- **Found by** a model tester of block times.
- **Symptom.** With slots of 400 ms and unequal stakes, a rolling restart delayed payments by 25 s, against 7 s before a pause counted from 1 s.
- **Cause.** That threshold ignored how long the empty blocks take, and one dead leader exceeds it with such slots.
- **Fix.** The threshold follows the duration of half a window, between 1 and 2 s. Slots of 10 ms keep 1 to 1.3 s.
- **Cost.** With longer slots, a pause of up to 2 s remains in the dates again.
- **Test.** `a_pause_of_under_two_seconds_starts_no_long_suspension`, which failed before the fix.
