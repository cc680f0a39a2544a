# An expired transaction could block its command for good

**Found** by model testers of the commands and of the clients. After a kill and the expiry, the repetition was refused until `resolve`, whose `noop` needed a remote guardian or a fee that the wallet lacked.

**Cause.** The check for a repetition ignored nonces.

**Fix.** A repetition is accepted if it takes the nonce of the expired transaction. At most one of them applies, even if the expiry is false. An unexpired one is still refused, so that the user learns of it. This costs nothing.

**Test.** `expired_draft_is_replaced_with_its_nonce_and_without_a_noop`.
