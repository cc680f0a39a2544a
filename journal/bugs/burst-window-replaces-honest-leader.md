# A faulty leader's burst got an honest leader replaced for one window

- **Found by** `burst_windows_get_no_honest_leader_demoted`, when rules version 6 changed every block id of its run.
- **Symptom.** One honest leader of 640 windows was replaced, in 2 of 4 seeds. No window was missed.
- **Cause.** After a burst, some honest validators obtained each certificate about 17 ms late for the next window. A lag was the lower of two heartbeats, which are 40 ms apart, so one window of 64 ms could cover both.
- **Wrong guess.** Version 6 itself. Four seeds passed under version 5, but the two versions have the same consensus rules.
- **Fix.** The lag is the lowest of three heartbeats. Ten of ten seeds then replace no honest leader.
- **Cost.** A leader that really lags is suspected one heartbeat later, which is a fifth of the window timeout.
- **Test.** The same test, unchanged.
