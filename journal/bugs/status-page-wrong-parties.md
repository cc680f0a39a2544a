# The status page showed wrong parties, and stayed green after wrong answers

**Found** by a model tester of the status page, in Chromium. A settlement's second line read as the wrong wallet paying, an account's history netted the legs and listed other accounts' counterparties, and a validator whose auditor had caught wrong answers showed only `ready`.

**Cause.** Each column removed duplicate wallets while the amounts kept one line per leg. Legs were selected by wallet instead of by account. The status did not include the incident count.

**Fix.** Every cell has one line per leg, and a history has one line per change of the balance, as `mesa history` does. A notice and a red badge remain while served-answer incident files exist.
In the same change: tables become lists below 1,160 pixels, so that the result stays in view; a fill names its party; a peer that sent a veto is `vetoing`, which is all that the page knows; an ended hold says so; a sponsor's history omits the customer's amounts; and a search by key says that it skips trade keys.

**Cost.** `status.json`, which only the page reads, renames `haltedPeers` to `vetoingPeers`.

**Test.** `test_settlement_legs_match_the_statement` and `test_page_reports_wrong_answers` in `crates/validator/browser-tests/test_status_page.py`.
