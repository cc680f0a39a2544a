"""Names the upgrade step for the programs of release 0.5.0 and earlier."""

raise ImportError(
    "the payment queue is removed; import its store with `mesa migrate --queue STORE --finish`, and call "
    "Wallet.submit_payment with the same ids (docs/upgrading-payers.md)"
)
