# A node counted as any validator to which it relayed a challenge

- **Found by** a model tester of the payouts, and known since. One operator with two listed addresses relayed `getSignedHeight` to another validator, and omitted a settlement at both. The payout paid that row again.
- **Cause.** The signature covered only a nonce, and none of the answers for which the validator counted.
- **Fix.** A request can have a `challenge`, and the validator then signs the method, the parameters and the result or error. A node counts only if one validator has signed every response of its confirmation or search. The digest is of the JSON value, not of its text, so a proxy may reformat it.
- **Mixed releases.** Release 0.4.0 ignores `challenge`, and so does not count. The first fix let it count for a signed height with a reserved nonce that later releases refused. A relay could still pose as any validator that ran 0.4.0, and made a payout pay again. No request makes that release sign an answer, so the fallback is removed. Commands then need `--trust-node` until over 1/3 of the stake is upgraded. Clients of 0.4.0 stay exposed.
- **Rejected:** binding the challenge to the dialed address, which a validator behind a proxy does not know.
- **Cost:** a signature and a second JSON parse on each side for each such response. A payout on a network that needs only one validator searches twice, unless it trusts the node.
- **Tests.** `relay_does_not_count_as_the_validator_that_it_asks` and `validator_of_a_release_without_signed_responses_needs_trust`. The tests' proxy now signs what it alters, as a faulty validator would.
