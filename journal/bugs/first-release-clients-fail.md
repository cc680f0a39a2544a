# Clients of `772eec4` fail on newer histories (that release is unsupported)

- **Found** as a documented limit, and reproduced by a model tester: `history` and `statement` fail after a sponsored payment, and `transfer` reports an applied payment as unresolved after a validator change.
- **Cause.** That client decodes every record's transaction with its own decoder, and checks every confirmation against the genesis validators.
- **No fix exists** outside that client. The id is the hash of the transaction's bytes, which the client checks, so a server that rewrote a sponsored transaction would serve a false id, and one that omitted it a false history.
  After a change, the genesis validators may all have retired, so nobody can sign what it accepts. Later clients pass unknown values through, and follow the validator sets.
- **Test.** `known_issue_a_client_without_validator_sets_fails_after_a_change` checks a real proof as that release does. The decoder has none: recorded bytes would only be compared with a copy of released code.

That release is no longer supported, and the test is deleted.

**Later.** Commit 6d3710f2 ("Require the catalog proof in every command that signs") ended the expected failure `known_issue_a_client_without_validator_sets_fails_after_a_change`.
