# A payout matched distinct references in other scripts

**Found by** a model tester of [the fix for lost accents](payout-misses-lost-accents.md), which caused it.

**Symptom.** With an equal recipient and amount, `学费 王宇` stopped `学费 王雨`, and `Счёт И-7` stopped `Счёт Й-7`.

**Cause.** The whole reference was transliterated to ASCII, which merges homophones and letters.

**Fix.** Only Latin letters, their combining marks, punctuation and currency signs are transliterated.

**Cost.** A reference in another script no longer matches its transliteration, or its spelling without accents. `Å`, `Ä` and `A` still match.

**Test.** `references_of_a_recurring_payout_differ`, whose new pairs match if the whole reference is transliterated.
