#!/bin/bash
# Usage: measure_detection.sh PROGRAM BUG
# Prints the seconds from the start of the promise checker's workload to each validator's first mismatch.
directory=$(mktemp -d)
MESA_BUG=$2 TMPDIR=$directory "$1" check-promises --local 4 --history "$directory/history" --seconds 60 --faults stall-minority \
  --tuning core_count=2 >"$directory/output" 2>&1 &
checker=$!
count_failures() { grep -ls 'served-answer check failed' "$directory"/mesa-*/validator-*/validator.log | wc -l; }
until grep -q 'recording for' "$directory/output" || [ "$(count_failures)" -gt 0 ] || ! kill -0 $checker; do sleep 0.1; done
start=$(date +%s.%N)
for _ in $(seq 200); do [ "$(count_failures)" -eq 4 ] && break; sleep 0.1; done
times=$(for log in "$directory"/mesa-*/validator-*/validator.log; do
  line=$(grep -m1 'served-answer check failed' "$log") && awk "BEGIN { printf \"%.1f\n\", $(date -d "${line%% *}" +%s.%N) - $start }"
done | sort -n | xargs)
echo "$2 [$times] $(grep -hom1 'mismatch=.*' "$directory"/mesa-*/validator-*/validator.log | head -1 | cut -c10-150)"
kill $checker $(pgrep -P $checker)
wait $checker 2>/dev/null
rm -rf "$directory"
