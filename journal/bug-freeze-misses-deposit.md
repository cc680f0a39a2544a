# A frozen holder kept trading

**Found** by three model testers. The holder sold its deposit between the transactions of `asset freeze`; a kill between them left it unfrozen while `resolve` reported success; and after a failover, a lagging validator did not list the deposit.

**Cause.** The account was frozen first, and the deposits were then read without a minimum slot and frozen one finality apart.

**Fix.** The known deposits and then the account are frozen by transactions that are journaled and sent together. Freezing the deposits first in separate steps would only let the holder empty the account instead.
The deposits are read again from the slot of the account's freeze, while the journals are still pending. The command may be repeated at once, and `resolve` says to do so.

**Not fixed.** A deposit made during the command is frozen one round later, and the transactions can fall into two consecutive blocks. Only a new instruction would be atomic.

**Tests.** `freezes.rs` in the commands' tests.
