# A frozen holder kept trading

**Found** by three model testers. The holder sold its deposit between the transactions of `asset freeze`; a kill between them left it unfrozen while `resolve` reported success; and after a failover, a lagging validator did not list the deposit.

**Cause.** The account was frozen first, and the deposits were then read without a minimum slot and frozen one finality apart.

**Fix.** The known deposits and then the account are frozen by transactions that are journaled and sent together. Freezing the deposits first in separate steps would only let the holder empty the account instead.
The deposits are read again from the slot of the account's freeze, while the journals are still pending. The command may be repeated at once, and `resolve` says to do so.

A validator could still omit a deposit, and one made during the command was frozen a round later. The same batch therefore ends with a freeze for every other market of the asset, whose proven `no_seat` is not an error. That costs one fee per market, [if the issuer can afford it](freeze-drains-issuer.md).

**Not fixed.** No instruction changes both an account and a seat, or seats of two markets, and a leader may put any transaction between two others. So no client can make a freeze atomic; that needs a new instruction, and a new rules version.

**Tests.** `freezes.rs` in the commands' tests. With the previous binary, `omitted_deposit_is_frozen_and_a_market_without_one_is_no_error` left the deposit unfrozen. Open: `known_issue_a_freeze_is_not_atomic`.

**Later.** Commit b2e7d89f ("Add trade nonces, freeze_wallet and client fields in rules version 5") ended the expected failure `known_issue_a_freeze_is_not_atomic`.
