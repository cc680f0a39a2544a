# A node counted as any validator to which it relayed a challenge

- **Found by** a model tester of the payouts, and known since. One operator with two listed addresses relayed `getSignedHeight` to another validator, and omitted a settlement at both. The payout paid that row again.
- **Cause.** The signature covered only a nonce, and none of the answers for which the validator counted.
- **Fix.** A request can have a `challenge`, and the validator then signs the method, the parameters and the result or error. A node counts only if one validator has signed every response of its confirmation or search. The digest is of the JSON value, not of its text, so a proxy may reformat it.
- **Mixed releases.** Release 0.4.0 ignores `challenge`, and must still count during an upgrade. A plain fallback would let a relay remove the signature and pose as that release. So the fallback's nonce has a reserved prefix, which this release refuses to sign. Only validators that still run 0.4.0 can be impersonated, and clients of 0.4.0 stay exposed.
- **Rejected:** binding the challenge to the dialed address, which a validator behind a proxy does not know.
- **Cost:** a signature and a second JSON parse on each side for each such response. A payout on a network that needs only one validator searches twice, unless it trusts the node.
- **Tests.** `relay_does_not_count_as_the_validator_that_it_asks` and `validator_of_a_release_without_signed_responses_counts`. The tests' proxy now signs what it alters, as a faulty validator would.
