# A refusal waited for a frozen second validator

- **Found by** a model tester of the commands, with two listed validators and one frozen.
- **Symptom.** A refusal was returned after a timeout: 3 s in Rust without a connection, and otherwise 8 s. Signing commands waited too, until the [decimals were proven](unproven-decimals.md).
- **Cause.** No proof covers a refusal, so it is checked with a second validator. A third listed one avoided the wait.
- **Rejected first:** a timeout of 500 ms on the whole check. A distant or loaded validator needs longer for the quorum round, so the check would silently not run.
- **Fix.** The timeout covers only silence. A validator that answers probes is awaited as before, however long its quorum round takes. One that answers neither the handshake nor a probe for about 1.3 s counts as down, and the first validator is then asked again after a quorum round.
- **Cost.** A second validator whose handshake takes 1.3 to 3 s is no longer asked. A refusal never permitted signing a payment again, so this cannot pay twice. The checks of a wallet's and a sponsor's keys protect funds, and still wait for the full timeout.
- **Tests.** `refusal_does_not_wait_for_a_frozen_second_validator`, in Rust and Python.
