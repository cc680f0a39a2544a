# Two `Pkcs11Signer`s crashed their process

**Found by** a model tester of outside services. Concurrent signers of one module ended with SIGSEGV, SIGABRT or `GeneralError`.

**Cause.** python-pkcs11 initializes a module without locking, and releases the GIL. Each signer had its own lock.

**Fix.** One lock for the process, also around the constructor and `list_keys`.

**Cost.** Signers no longer sign in parallel.

**Test.** `test_two_signers_never_call_the_module_at_once`.
