# An overloaded overlay loses more throughput than CPU (open)

- **Found by** a model's runs of the simulator.
- **Symptom.** 100 validators confirm 93, 56, 34, 21 and 14 blocks in 100 slots at 4, 5, 6, 8 and 10 times the CPU cost.
- **Cause.** By [earlier runs](overlay.md), late certificates look like lost ones, so retries add load.
- **No fix yet.** Retries would have to follow the measured delay, which slows the recovery from real losses.
- **Test.** `known_issue_an_overloaded_overlay_loses_more_throughput_than_cpu`.
