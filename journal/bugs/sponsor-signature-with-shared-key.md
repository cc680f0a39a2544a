# A sponsor's signature spent another wallet with the same key

**Found by** a model tester of the clients. A customer named the bank's main wallet as the sender, copied the sponsor's signature into that entry, and took 900,000 USD.

**Cause.** The check compared wallet ids, but a signature is bound to a key, not to a wallet or a role.

**Fix.** `add_sponsor_signature` reads the key and trade key of every other signer, from two validators if it can, and refuses a match. `mesa draft sponsor` uses it.

An offline check cannot work: requiring the others to have signed with other keys stops only the script, because the customer can enter any key and replace it later. A signing domain for sponsors would break every released signer. So Rust's `sponsor_fee` is gone. Python's blocks on a connection of its own to the addresses of an open `Client`, which keeps released programs running and safe, and refuses without one.

**Cost.** Sponsoring needs a connection, and Rust callers must change one line. No proof covers a wallet's keys, so two colluding validators could still hide a shared key.

**Tests.** `sponsor_signs_for_no_other_wallet_with_its_key`, in both clients.
