# Signing again for a slow signer used up an instruction's own deadline

**Found by** a model tester of clients.

**Symptom.** With a signer that took 9 s, `order place --expires-in 15s` failed with `order_expired`, and `order schedule-cancel --after 15s` cancelled all orders at once. The Python wallet had the same bug.

**Cause.** The wallet discarded a signature that had taken over a quarter of the transaction's lifetime, and so doubled the delay, although the transaction had 21 s left.

**Fix.** If an instruction of the batch has a deadline within the lifetime, the signatures are kept while a quarter of the lifetime remains.

**Rejected.** Moving the deadline would keep an order live for longer than its caller asked. Refusing a scheduled cancel that has become due would leave the orders unprotected. So a signer that alone takes longer than `--after` still makes the cancel due at once, as `--after 0s` does.

**Cost.** The other transactions of such a batch may have only a quarter of their lifetime left. A signer that takes over three quarters of the lifetime is still called twice.

**Tests.** `slow_signer_signs_an_instruction_with_a_near_deadline_once` in Rust and Python.
