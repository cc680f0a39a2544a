# A payout paid a row again whose reference had another Unicode normalization form

**Found by** a model that reproduced a lead on four validators.

**Symptom.** A row with the reference `급여`, `ボーナス` or `май` was paid again from a copy in decomposed form (NFD), which looks the same. The five-day rule stopped only a recent copy with several rows.

**Cause.** References were compared by code points. Decomposed letters matched only through their transliteration, which [covers only Latin letters](payout-matches-homophones.md).

**Fix.** Every text key is composed (NFC) as its last step, so references that matched before still do. The transfer and the journal keep the file's bytes, and `--skip-paid` still needs equal bytes.

**Rejected.** NFKC, which also merges references that look different, such as `①` and `1`.

**Cost.** The binary links `icu_normalizer`, which only tests used before.

**Tests.** `reference_in_another_normalization_form_matches_its_payment`, which pays twice without the fix, and new spellings in `rewritten_references_match_in_both_directions`.
