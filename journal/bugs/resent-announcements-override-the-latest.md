# A restarted validator expected a replaced leader

`a_validator_that_starts_from_a_snapshot_derives_the_same_demotions` failed once heartbeats shared a frame with other messages, which only shifted the timing. In window 61 the restarted validator expected validator 3, and the others its substitute. That costs the substitute an ACK, so latency but not safety.

The first guess was that announcements of suspects (S5) arrived after the validator had started to sign, and so applied two windows late. A change for that did not help, and was dropped.

A trace showed the cause. Each peer repeated all of its up to 12 retained announcements, as separate messages, which the simulated network reorders. An announcement overrides the sender's later ones, so an expired one that arrived last removed the one in force. A peer now repeats only the one in force and its successors.
