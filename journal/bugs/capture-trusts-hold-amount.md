# A capture trusted one validator's amount

- **Found by** a model that added proofs to payouts.
- **Symptom.** If `getHolds` understated a hold, `mesa hold capture` without `--amount` captured that amount and released the rest to the payer.
- **Cause.** No proof covers the hold table.
- **Fix.** The command compares the hold with the proven receipt that placed it. Without that proof it asks for `--amount`, because a validator could claim that the receipt is pruned.
- **Cost.** One proof per capture. A hold whose placement is pruned or precedes a restore needs `--amount`.
- **Fixed separately.** A validator could [hide a live hold](payout-misses-omitted-payment.md) from a payout, which then paid its row.
- **Tests.** `capture_of_a_whole_hold_proves_its_amount`, and `validator_cannot_hide_a_live_hold_from_a_payout`.
