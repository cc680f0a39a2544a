# docs/operations.md has the procedures. Test changes with `promtool test rules alerts.test.yml`.
groups:
  - name: mesa
    rules:
      - alert: MesaValidatorDown
        expr: up{job="mesa"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      - alert: MesaHalted
        # An archive has only mesa_state.
        expr: mesa_halted == 1 or (mesa_state{state="halted"} == 1 unless ignoring (state, reason) mesa_halted)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} stopped voting: {{ $labels.reason }}. /health/ready has the details."

      - alert: MesaFinalityStalled
        expr: changes(mesa_slot{level="finalized"}[1m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finalizes no blocks."

      - alert: MesaNotReady
        expr: mesa_state{state="ready"} == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. /health/ready has the reason."

      - alert: MesaNotVoting
        expr: changes(mesa_slot{level="voted"}[2m]) == 0 and ignoring (level) changes(mesa_slot{level="confirmed"}[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} follows the chain without voting."

      - alert: MesaVeto
        expr: increase(mesa_vetoes_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The auditor of {{ $labels.instance }} vetoed a block. Keep the incident bundle."

      - alert: MesaPeerDissent
        expr: increase(mesa_rechecks_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Another validator disputed a result of {{ $labels.instance }}."

      - alert: MesaSerialMode
        expr: mesa_serial_mode == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} executes serially after a tie-break."

      - alert: MesaPeerMisbehavior
        expr: increase(mesa_invalid_signatures_total[15m]) + increase(mesa_invalid_blocks_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} received an invalid signature or block from a validator."

      - alert: MesaEquivocation
        expr: count by (validator) (mesa_validator_condition{condition="equivocating"} == 1)
        labels: { severity: critical }
        annotations:
          summary: "Validator {{ $labels.validator }} signed conflicting statements. /evidence has the proof."

      - alert: MesaProvenDissent
        expr: count by (validator) (mesa_validator_condition{condition="dissenting"} == 1)
        labels: { severity: critical }
        annotations:
          summary: "Validator {{ $labels.validator }} signed another result than the confirmed one. /evidence has the proof."

      - alert: MesaValidatorImpaired
        expr: count by (validator, condition) (mesa_validator_condition{condition=~"vetoing|lagging|demoted|down"} == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Validator {{ $labels.validator }} is {{ $labels.condition }}. Validators that report it: {{ $value }}."

      - alert: MesaFewPeers
        expr: mesa_connected_peers + 1 < 0.8 * mesa_validators and mesa_validators <= 64
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches less than 80% of the validators."

      - alert: MesaDetours
        expr: mesa_network_detoured_peers > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} validators through a relay, because their connections are cut or slow."

      - alert: MesaFrequentTimeouts
        expr: 4 * rate(mesa_timeouts_total[5m]) > ignoring (level) 0.2 * deriv(mesa_slot{level="certified"}[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over 20% of the leader windows time out on {{ $labels.instance }}."

      - alert: MesaSlowDisk
        expr: histogram_quantile(0.99, rate(mesa_stage_seconds_bucket{stage="log_write"}[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The 99th percentile of fsync on {{ $labels.instance }} is above 50 ms."

      - alert: MesaHungDisk
        expr: mesa_disk_pending_io_seconds > 30
        labels: { severity: critical }
        annotations:
          summary: 'A write or an fsync on {{ $labels.instance }} has not returned for {{ $value | printf "%.0f" }} s.'

      - alert: MesaMempoolNearlyFull
        expr: mesa_mempool_transactions > 0.9 * mesa_mempool_capacity
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The mempool of {{ $labels.instance }} is over 90% full."

      - alert: MesaCapacityLow
        expr: max by (table) (mesa_state_records / mesa_state_capacity) >= 0.95
        labels: { severity: warning }
        annotations:
          summary: 'The table {{ $labels.table }} has used {{ $value | humanizePercentage }} of its capacity.'

      - alert: MesaCapacityFullWithinAMonth
        expr: min by (table) ((mesa_state_capacity - mesa_state_records) / (mesa_state_records - mesa_state_records offset 1d > 0)) < 30
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: 'The table {{ $labels.table }} will reach its capacity in {{ $value | printf "%.0f" }} days.'

      - alert: MesaDiskFullWithinAWeek
        expr: mesa_disk_available_bytes / (86400 * mesa_disk_growth_bytes_per_second) < 7
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: 'The disk of {{ $labels.instance }} will be full in {{ $value | printf "%.1f" }} days.'

      - alert: MesaDiskFillingUp
        expr: mesa_disk_available_bytes < 0.1 * mesa_disk_size_bytes or predict_linear(mesa_disk_available_bytes[30m], 4 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 90% full, or will be full within 4 hours."

      - alert: MesaFileDescriptorsLow
        expr: mesa_process_open_fds > 0.8 * mesa_process_max_fds
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptors."

      - alert: MesaRestartLoop
        expr: changes(mesa_process_start_time_seconds[15m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} restarted more than 3 times in 15 minutes."

      - alert: MesaWrongAnswer
        expr: mesa_served_answer_incidents > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has an incident file of an answer or a snapshot that differed from the auditor."

      - alert: MesaContradiction
        expr: increase(mesa_rpc_contradictions_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The state and the history of {{ $labels.instance }} contradict each other."

      - alert: MesaRefusingEveryone
        expr: mesa_state{state="overloaded"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The mempool of {{ $labels.instance }} is full, and admits no transaction."

      - alert: MesaStorageDamage
        expr: time() - (mesa_storage_last_damage_time_seconds > 0) < 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data on its disk within the last day."

      - alert: MesaHistoryNotRepaired
        expr: (mesa_history_damaged_blocks + mesa_history_backfill_blocks + mesa_history_damaged_indexes) > 0 and
          (mesa_history_damaged_blocks + mesa_history_backfill_blocks + mesa_history_damaged_indexes) >=
          (mesa_history_damaged_blocks offset 5m + mesa_history_backfill_blocks offset 5m + mesa_history_damaged_indexes offset 5m)
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The repair of the history of {{ $labels.instance }} makes no progress."

      - alert: MesaArchiveLag
        expr: mesa_archive_lag_blocks > 10000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "An archive that {{ $labels.instance }} lists is behind, damaged or unreachable, so history is not pruned."

      - alert: MesaHistoryStore
        expr: mesa_history_store_lag_blocks > 50000 or increase(mesa_history_store_failures_total[10m]) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The history store of {{ $labels.instance }} is behind, full, damaged or unreachable."

      - alert: MesaUnsafeFileSystem
        expr: mesa_disk_volatile == 1 or mesa_disk_direct_io == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The data directory of {{ $labels.instance }} is in memory, or lacks direct I/O."

      - alert: MesaRulesUpgradeNeeded
        expr: mesa_max_rules_version < mesa_announced_rules_version or mesa_max_rules_version < scalar(max(mesa_max_rules_version))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a rules version that other validators support, and stops when it becomes active."

      - alert: MesaClockOffset
        expr: mesa_clock_offset_seconds >= 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the block times by 2 s or more."

      - alert: MesaRpcRefusals
        expr: rate(mesa_rpc_refusals_total[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Clients of {{ $labels.instance }} exceed their share of {{ $labels.resource }}."

      - alert: MesaRpcEvictions
        expr: rate(mesa_rpc_evictions_total[5m]) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} closes connections to make room for others."

      - alert: MesaCertificateExpiring
        expr: (mesa_rpc_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within a week. Replace it, and send SIGHUP."

      - alert: MesaServedCheckStopped
        expr: changes(mesa_served_check_answers_total[5m]) == 0 and mesa_served_check_cpu_seconds_total > 0 and ignoring (state) mesa_state{state="ready"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is ready, but has compared no served answer with its auditor for 5 minutes."
