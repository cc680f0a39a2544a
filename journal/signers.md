# External signers

## Problem

Keys had to be plaintext seeds. A model tester signed with SoftHSM from Python by subclassing `SigningKey`, which blocked the event loop. At 20 ms per signature, all 1,600 payments of a batch expired, because the expiry slot was chosen 32 s before the last signature.

## The expiry slot

The slot is signed, so it must be chosen before the signer's duration is known. The options were compared by reading, not measured.

| Option | Result |
| --- | --- |
| A longer fixed lifetime | It delays every resolution, and some batch is still too large |
| Time a first chunk of 16, and extrapolate | A signer with a fixed cost per call, such as a process start or an approval, is overestimated 128-fold for 2,048 payments |
| Let callers sign concurrently, and sign late ones again | On a serial HSM the repetitions queue behind each other, and a later nonce can expire behind an earlier one |
| **Sign one combined batch at a time, sign it again if it was late, and remember the duration** | Chosen. The first slow batch costs twice its time. A failure leaves no gap, because no later nonce is assigned yet |

A payout's batch reserves nonces until its expiry slot, and other machines search a fixed 60 s for reservations. `sign_batch` therefore waits until at most 1.25 lifetimes remain.

## The commands

A key file that names its program would need no option, but reading a stranger's file as `--cosigner` would then run that program. So the file has only the public key, and the program is an option.
`mesa` loads no PKCS#11 module itself: that would put a vendor's C library into the process, and would not serve key services.

`draft sign` signed before it asked for approval, and a payout signed a draft to estimate its fee, also in a dry run. Both were harmless with a local key, and neither does so now.
