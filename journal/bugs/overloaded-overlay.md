# An overloaded overlay lost more throughput than CPU

- **Found by** a model's runs of the simulator.
- **Symptom.** 100 validators confirmed 93, 56, 34, 21 and 14 blocks in 100 slots at 4, 5, 6, 8 and 10 times the CPU cost.
- **Cause.** By [earlier runs](../overlay.md), late certificates look like lost ones, so retries add load.
- **Fix.** A retry round lasts eight times the delay from a block's certificate to the validator's own vote, between one and eight slots. No peer takes part in that delay, so it shows overload and ignores losses.
- **Rejected.** Rounds that follow the delay of certificates would slow the recovery from real losses.
- **Cost.** A validator with a slow disk or a long block also retries later. Dissent keeps rounds of one slot.
- **Test.** `an_overloaded_overlay_loses_throughput_in_proportion_to_cpu`, which requires a third of the blocks with half of the CPU.
