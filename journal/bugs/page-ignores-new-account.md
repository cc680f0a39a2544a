# The example page showed an outdated balance of a new account

**Found by** a model tester of the clients.

**Symptom.** An account that was opened while the page was open showed 1.00 instead of 6.00.

**Cause.** The page kept its first subscription, which lacked that account.

**Fix.** It subscribes again when the wallet has more accounts. It also reads the wallet every 5 s, because an account that another wallet opens leaves no record in the followed ones.

**Cost.** One read per 5 s and page.

**Test.** "the example page follows an account that is opened later".
