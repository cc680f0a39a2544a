# A capture, a freeze and a sponsor needed another party's key

**Found by** model testers of gateways and of the manual.

**Symptom.** On a private node, `mesa hold capture` and `void` failed with `forbidden`, `mesa asset freeze` froze nothing before rules version 5, and a sponsor's signature failed with `unauthorized`.

**Cause.** Each read something that its own key does not cover: the payer's holds, the holder's deposits, and the signers' keys without any token. Local clusters need no token, so no test saw it.

**Fix.** A capture lists the sender's own holds. A freeze or an unfreeze that cannot read the deposits covers every market of the asset. A sponsor presents its key, or a generated one if it has an external signer.

**Cost.** Such a freeze pays one fee per market of the asset.

**Tests.** `recipient_captures_and_voids_holds_with_only_its_own_key`, `issuer_freezes_and_unfreezes_deposits_that_a_private_node_hides` and `test_sponsor_signs_with_only_its_own_key`.
