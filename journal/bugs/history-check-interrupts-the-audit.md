# The history check killed a correct `mesa audit`

**Found by** repeated runs of `.ci/check-history` on a host with ten runnable threads per core. Two of 17 failed `store_audit` with a timeout.

**Cause.** The harness gave the whole audit 60 s. After its replay, the audit compares API answers for up to 60 s by design. The passing runs took 35 to 50 s, and why the comparison takes that long was not investigated.

**Fix.** The timeout is the recovery timeout plus those 60 s, also in `.ci/check-upgrade`. The audit must still exit with 0.
