# A payout paid a copy again whose references had lost their accents

**Found by** a model tester of the clients. Release 0.3.0 pays it too.

**Symptom.** `Gebühr März` was paid again as `Gebuhr Marz`, and `Café 7` in its decomposed form, although the manual lists lost accents among the rewrites that match.

**Cause.** The comparison covered only letters that an encoding had replaced with `?` or misread.

**Fix.** A reference also matches with its [Latin letters](payout-matches-homophones.md) transliterated to ASCII. Removing combining marks after a normalization would miss `ł` and `ø`, which have no decomposition.

**Cost.** The crate `deunicode`. References that differ only in an accent need `--pay-again=LINE` if their recipient and amount are equal too. `Gebuehr` is a person's rewrite, and still matches only by the five-day rule.

**Test.** `rewritten_references_match_in_both_directions`, whose new spellings fail without the transliteration.
