# Both checkers failed on every chain with rules version 6

**Found by** the first run of `.ci/check-upgrade` from 0.4.0, and by a history check of the same build.

**Symptom.** `mesa check-promises` reported "rules version 6, expected 5 to 5" for each header. `experiments/history-check` raised a `KeyError`.

**Cause.** Neither had the new version in its table.

**Fix.** Both accept version 6. The model of `check-promises` also gained the limit of stale orders that a `post_only` order may cross, because its workload can reach 16, unlike 256.

**Tests.** `the_model_implements_the_latest_rules_version`, `post_only_order_crosses_at_most_16_stale_orders_from_version_6`, and `.ci/check-history`.
