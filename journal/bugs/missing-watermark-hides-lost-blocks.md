# A source without a watermark lost confirmed payments silently

- **Found by** a model tester of the operator's tools.
- **Symptom.** The last 32 KiB of each surviving log and its `watermark` were zeroed. The recovery needed no option, and reverted 3 to 5 confirmed payments. With an intact watermark it refused.
- **Cause.** Only a readable watermark beyond the log's end marked a source as incomplete.
- **Fix.** A log without a readable watermark counts as truncated by any number of blocks.
- **Cost.** An intact log without that file needs intact sources that continue it, or `--accept-height`.
- **Test.** `a_log_without_a_readable_watermark_counts_as_truncated`.
