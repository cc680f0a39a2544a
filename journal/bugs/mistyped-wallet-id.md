# A mistyped wallet id paid a stranger

**Found** as a documented limit. Ids are consecutive, so nearly every typing error names another wallet.

**Cause.** Addresses had a checksum, but every command still accepted an id.

**Fix.** A payee, a guardian or an issuer needs an address or a key file, unless `--allow-wallet-ids` is given. The demo wallets are exempt where their key files are at hand, since their holder pays himself; this keeps the manual's sample payout, whose addresses would differ on each cluster.
Exempting earlier payees was rejected: a payroll's typing error would most often name one. The error does not print the id's address, which users would copy.

**Not fixed.** An address computed for an unopened id belongs to whoever opens it. Payments to it fail until then.

**Cost.** Scripts and files with ids need addresses or the option, also to finish an interrupted payout.

**Test.** `wallet_id_of_a_stranger_is_paid_only_on_request`.
