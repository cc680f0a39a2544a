#!/usr/bin/env bash
# Times the payment queue on four local validators, with each store and without a queue.
# Usage: .ci/with-postgres run experiments/queue_time.sh MESA MEASURE_QUEUE BASE_PORT RATE:SECONDS...
set -euo pipefail
mesa=$1 measure_queue=$2 base_port=$3
directory=$(mktemp -d)
"$mesa" cluster --data-dir "$directory/cluster" --base-port "$base_port" --tuning core_count=2 >"$directory/log" 2>&1 &
cluster_id=$!
trap 'kill "$cluster_id"; wait; rm -rf "$directory"' EXIT
until grep -qs 'is ready' "$directory/log"; do
    kill -0 "$cluster_id"
    sleep 0.2
done
addresses=$(awk '$1 == "rpc" { print $2 }' "$directory/log" | paste -sd,)

load_count=0
for load in "${@:4}"; do
    database=queue_$((++load_count))
    psql "$MESA_TEST_POSTGRES_URL/postgres" -qc "CREATE DATABASE $database"
    for path in "direct 0 none" "PostgreSQL 8 $MESA_TEST_POSTGRES_URL/$database" "SQLite 8 $directory/$database.db"; do
        read -r name worker_count store <<<"$path"
        [[ $name != direct || ${load%:*} -le 5000 ]] || continue
        echo -n "$name, ${load%:*}/s offered: "
        "$measure_queue" "$directory/cluster" "$addresses" "$store" "$worker_count" "${load%:*}" "${load#*:}"
    done
done
