rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a healthy validator raises no alert
    interval: 30s
    input_series:
      - { series: 'up{job="mesa"}', values: 1x60 }
      - { series: 'mesa_halted{job="mesa",reason="local"}', values: 0x60 }
      - { series: 'mesa_state{job="mesa",state="ready"}', values: 1x60 }
      - { series: 'mesa_slot{job="mesa",level="finalized"}', values: 0+1500x60 }
      - { series: 'mesa_slot{job="mesa",level="voted"}', values: 0+1500x60 }
      - { series: 'mesa_slot{job="mesa",level="confirmed"}', values: 0+1500x60 }
      - { series: 'mesa_slot{job="mesa",level="certified"}', values: 0+1500x60 }
      - { series: 'mesa_vetoes_total{job="mesa"}', values: 0x60 }
      - { series: 'mesa_rechecks_total{job="mesa"}', values: 0x60 }
      - { series: 'mesa_serial_mode{job="mesa"}', values: 0x60 }
      - { series: 'mesa_invalid_signatures_total{job="mesa"}', values: 0x60 }
      - { series: 'mesa_invalid_blocks_total{job="mesa"}', values: 0x60 }
      - { series: 'mesa_connected_peers{job="mesa"}', values: 39x60 }
      - { series: 'mesa_network_detoured_peers{job="mesa"}', values: 0x60 }
      - { series: 'mesa_validators{job="mesa"}', values: 40x60 }
      - { series: 'mesa_timeouts_total{job="mesa"}', values: 0+10x60 }
      - { series: 'mesa_stage_seconds_bucket{job="mesa",stage="log_write",le="0.01"}', values: 0+100x60 }
      - { series: 'mesa_stage_seconds_bucket{job="mesa",stage="log_write",le="0.1"}', values: 0+100x60 }
      - { series: 'mesa_stage_seconds_bucket{job="mesa",stage="log_write",le="+Inf"}', values: 0+100x60 }
      - { series: 'mesa_mempool_transactions{job="mesa"}', values: 10x60 }
      - { series: 'mesa_mempool_capacity{job="mesa"}', values: 100x60 }
      - { series: 'mesa_disk_available_bytes{job="mesa"}', values: 900x60 }
      - { series: 'mesa_disk_size_bytes{job="mesa"}', values: 1000x60 }
      - { series: 'mesa_process_open_fds{job="mesa"}', values: 10x60 }
      - { series: 'mesa_process_max_fds{job="mesa"}', values: 100x60 }
      - { series: 'mesa_process_start_time_seconds{job="mesa"}', values: 5x60 }
      - { series: 'mesa_served_answer_incidents{job="mesa"}', values: 0x60 }
      - { series: 'mesa_rpc_contradictions_total{job="mesa"}', values: 0x60 }
      - { series: 'mesa_state{job="mesa",state="overloaded"}', values: 0x60 }
      - { series: 'mesa_storage_last_damage_time_seconds{job="mesa"}', values: 0x60 }
      - { series: 'mesa_history_damaged_blocks{job="mesa"}', values: 0x60 }
      - { series: 'mesa_history_backfill_blocks{job="mesa"}', values: 9000-100x60 }
      - { series: 'mesa_history_damaged_indexes{job="mesa"}', values: 0x60 }
      - { series: 'mesa_archive_lag_blocks{job="mesa"}', values: 100x60 }
      - { series: 'mesa_disk_volatile{job="mesa"}', values: 0x60 }
      - { series: 'mesa_disk_direct_io{job="mesa"}', values: 1x60 }
      - { series: 'mesa_max_rules_version{job="mesa"}', values: 2x60 }
      - { series: 'mesa_max_rules_version{job="mesa",instance="other"}', values: 2x60 }
      - { series: 'mesa_rpc_refusals_total{job="mesa",resource="subscriptions"}', values: 0x60 }
      - { series: 'mesa_rpc_evictions_total{job="mesa"}', values: 0x60 }
      - { series: 'mesa_rpc_certificate_expiry_timestamp_seconds{job="mesa"}', values: 0x60 }
      - { series: 'mesa_served_check_answers_total{job="mesa"}', values: 0+100x60 }
      - { series: 'mesa_served_check_cpu_seconds_total{job="mesa"}', values: 1+1x60 }
      - { series: 'mesa_disk_growth_bytes_per_second{job="mesa"}', values: 0x60 }
      - { series: 'mesa_validator_condition{job="mesa",validator="0",condition="equivocating"}', values: 0x60 }
      - { series: 'mesa_validator_condition{job="mesa",validator="0",condition="dissenting"}', values: 0x60 }
      - { series: 'mesa_validator_condition{job="mesa",validator="1",condition="down"}', values: _x50 1x3 stale }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30m, exp_samples: [] }

  - name: each fault raises its alert
    interval: 30s
    input_series:
      - { series: 'up{job="mesa"}', values: 0x60 }
      - { series: 'mesa_halted{job="mesa",reason="local"}', values: 1x60 }
      - { series: 'mesa_state{job="mesa",state="ready"}', values: 0x60 }
      - { series: 'mesa_slot{job="mesa",level="finalized"}', values: 7x60 }
      - { series: 'mesa_slot{job="mesa",level="voted"}', values: 7x60 }
      - { series: 'mesa_slot{job="mesa",level="confirmed"}', values: 0+1500x60 }
      - { series: 'mesa_slot{job="mesa",level="certified"}', values: 0+1500x60 }
      - { series: 'mesa_vetoes_total{job="mesa"}', values: 0x50 1x9 }
      - { series: 'mesa_rechecks_total{job="mesa"}', values: 0x50 1x9 }
      - { series: 'mesa_serial_mode{job="mesa"}', values: 1x60 }
      - { series: 'mesa_invalid_signatures_total{job="mesa"}', values: 0x50 1x9 }
      - { series: 'mesa_invalid_blocks_total{job="mesa"}', values: 0x60 }
      - { series: 'mesa_connected_peers{job="mesa"}', values: 28x60 }
      - { series: 'mesa_network_detoured_peers{job="mesa"}', values: 8x60 }
      - { series: 'mesa_validators{job="mesa"}', values: 40x60 }
      - { series: 'mesa_timeouts_total{job="mesa"}', values: 0+100x60 }
      - { series: 'mesa_stage_seconds_bucket{job="mesa",stage="log_write",le="0.01"}', values: 0+50x60 }
      - { series: 'mesa_stage_seconds_bucket{job="mesa",stage="log_write",le="0.1"}', values: 0+100x60 }
      - { series: 'mesa_stage_seconds_bucket{job="mesa",stage="log_write",le="+Inf"}', values: 0+100x60 }
      - { series: 'mesa_mempool_transactions{job="mesa"}', values: 95x60 }
      - { series: 'mesa_mempool_capacity{job="mesa"}', values: 100x60 }
      - { series: 'mesa_disk_available_bytes{job="mesa"}', values: 900-5x60 }
      - { series: 'mesa_disk_size_bytes{job="mesa"}', values: 1000x60 }
      - { series: 'mesa_process_open_fds{job="mesa"}', values: 90x60 }
      - { series: 'mesa_process_max_fds{job="mesa"}', values: 100x60 }
      - { series: 'mesa_process_start_time_seconds{job="mesa"}', values: 0+30x60 }
      - { series: 'mesa_served_answer_incidents{job="mesa"}', values: 1x60 }
      - { series: 'mesa_rpc_contradictions_total{job="mesa"}', values: 0x50 1x9 }
      - { series: 'mesa_state{job="mesa",state="overloaded"}', values: 1x60 }
      - { series: 'mesa_storage_last_damage_time_seconds{job="mesa"}', values: _x50 1490x10 }
      - { series: 'mesa_history_damaged_blocks{job="mesa"}', values: 3x60 }
      - { series: 'mesa_history_backfill_blocks{job="mesa"}', values: 0x60 }
      - { series: 'mesa_history_damaged_indexes{job="mesa"}', values: 0x60 }
      - { series: 'mesa_archive_lag_blocks{job="mesa"}', values: 0+1500x60 }
      - { series: 'mesa_history_store_lag_blocks{job="mesa"}', values: 0+3000x60 }
      - { series: 'mesa_history_store_failures_total{job="mesa",instance="other"}', values: 0+2x60 }
      - { series: 'mesa_disk_volatile{job="mesa"}', values: 1x60 }
      - { series: 'mesa_disk_direct_io{job="mesa"}', values: 1x60 }
      - { series: 'mesa_max_rules_version{job="mesa"}', values: 1x60 }
      - { series: 'mesa_max_rules_version{job="mesa",instance="other"}', values: 2x60 }
      - { series: 'mesa_rpc_refusals_total{job="mesa",resource="subscriptions"}', values: 0+100x60 }
      - { series: 'mesa_rpc_evictions_total{job="mesa"}', values: 0+100x60 }
      - { series: 'mesa_rpc_certificate_expiry_timestamp_seconds{job="mesa"}', values: 86400x60 }
      - { series: 'mesa_served_check_answers_total{job="mesa",instance="other"}', values: 7x60 }
      - { series: 'mesa_served_check_cpu_seconds_total{job="mesa",instance="other"}', values: 1+1x60 }
      - { series: 'mesa_state{job="mesa",instance="other",state="ready"}', values: 1x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="MesaValidatorDown"}', value: 1 }
          - { labels: '{alertname="MesaHalted"}', value: 1 }
          - { labels: '{alertname="MesaFinalityStalled"}', value: 1 }
          - { labels: '{alertname="MesaNotReady"}', value: 1 }
          - { labels: '{alertname="MesaNotVoting"}', value: 1 }
          - { labels: '{alertname="MesaVeto"}', value: 1 }
          - { labels: '{alertname="MesaPeerDissent"}', value: 1 }
          - { labels: '{alertname="MesaSerialMode"}', value: 1 }
          - { labels: '{alertname="MesaPeerMisbehavior"}', value: 1 }
          - { labels: '{alertname="MesaFewPeers"}', value: 1 }
          - { labels: '{alertname="MesaDetours"}', value: 1 }
          - { labels: '{alertname="MesaFrequentTimeouts"}', value: 1 }
          - { labels: '{alertname="MesaSlowDisk"}', value: 1 }
          - { labels: '{alertname="MesaMempoolNearlyFull"}', value: 1 }
          - { labels: '{alertname="MesaDiskFillingUp"}', value: 1 }
          - { labels: '{alertname="MesaFileDescriptorsLow"}', value: 1 }
          - { labels: '{alertname="MesaRestartLoop"}', value: 1 }
          - { labels: '{alertname="MesaWrongAnswer"}', value: 1 }
          - { labels: '{alertname="MesaContradiction"}', value: 1 }
          - { labels: '{alertname="MesaRefusingEveryone"}', value: 1 }
          - { labels: '{alertname="MesaCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="MesaStorageDamage"}', value: 1 }
          - { labels: '{alertname="MesaHistoryNotRepaired"}', value: 1 }
          - { labels: '{alertname="MesaArchiveLag"}', value: 1 }
          - { labels: '{alertname="MesaHistoryStore"}', value: 2 }
          - { labels: '{alertname="MesaUnsafeFileSystem"}', value: 1 }
          - { labels: '{alertname="MesaRulesUpgradeNeeded"}', value: 1 }
          - { labels: '{alertname="MesaRpcRefusals"}', value: 1 }
          - { labels: '{alertname="MesaRpcEvictions"}', value: 1 }
          - { labels: '{alertname="MesaServedCheckStopped"}', value: 1 }

  - name: alerts name the faulty validator once, however many validators report it
    interval: 30s
    input_series:
      - { series: 'mesa_validator_condition{instance="a",validator="3",condition="equivocating"}', values: 1x20 }
      - { series: 'mesa_validator_condition{instance="b",validator="3",condition="equivocating"}', values: 1x20 }
      - { series: 'mesa_validator_condition{instance="a",validator="5",condition="dissenting"}', values: 1x20 }
      - { series: 'mesa_validator_condition{instance="a",validator="7",condition="down"}', values: 1x20 }
      - { series: 'mesa_validator_condition{instance="b",validator="7",condition="down"}', values: 1x20 }
    alert_rule_test:
      - alertname: MesaEquivocation
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, validator: "3" }
            exp_annotations: { summary: "Validator 3 signed conflicting statements. /evidence has the proof." }
      - alertname: MesaProvenDissent
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, validator: "5" }
            exp_annotations: { summary: "Validator 5 signed another result than the confirmed one. /evidence has the proof." }
      - alertname: MesaValidatorImpaired
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning, validator: "7", condition: down }
            exp_annotations: { summary: "Validator 7 is down. Validators that report it: 2." }

  - name: a hung fsync alerts, and a slow one does not
    interval: 30s
    input_series:
      - { series: 'mesa_disk_pending_io_seconds{instance="a"}', values: 0+30x4 }
      - { series: 'mesa_disk_pending_io_seconds{instance="b"}', values: 4x4 }
    alert_rule_test:
      - alertname: MesaHungDisk
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "A write or an fsync on a has not returned for 60 s." }

  - name: a disk that is a fifth free alerts 6.5 days before it is full, and not 8 days before
    interval: 30s
    input_series:
      - { series: 'mesa_disk_size_bytes{instance="a"}', values: 1000000000000x60 }
      - { series: 'mesa_disk_available_bytes{instance="a"}', values: 200000000000x60 }
      - { series: 'mesa_disk_growth_bytes_per_second{instance="a"}', values: 357000x60 }
      - { series: 'mesa_disk_available_bytes{instance="b"}', values: 250000000000x60 }
      - { series: 'mesa_disk_growth_bytes_per_second{instance="b"}', values: 357000x60 }
    alert_rule_test:
      - alertname: MesaDiskFullWithinAWeek
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The disk of a will be full in 6.5 days." }
      - { alertname: MesaDiskFillingUp, eval_time: 20m, exp_alerts: [] }

  - name: one scraped validator shows its peers' newer rules and its clock offset
    interval: 30s
    input_series:
      - { series: 'mesa_max_rules_version{instance="a"}', values: 2x30 }
      - { series: 'mesa_announced_rules_version{instance="a"}', values: 3x30 }
      - { series: 'mesa_clock_offset_seconds{instance="a"}', values: 11x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="MesaRulesUpgradeNeeded"}', value: 1 }
          - { labels: '{alertname="MesaClockOffset"}', value: 1 }

  - name: a halted archive raises the halt alert
    interval: 30s
    input_series:
      - { series: 'mesa_state{job="mesa",state="halted"}', values: 1x60 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="MesaHalted"})', eval_time: 5m, exp_samples: [{ value: 1 }] }

  - name: a table that is nearly full or grows fast raises one alert for the network
    interval: 5m
    input_series:
      - { series: 'mesa_state_records{instance="a",table="wallets"}', values: 200000000x320 }
      - { series: 'mesa_state_capacity{instance="a",table="wallets"}', values: 220000000x320 }
      - { series: 'mesa_state_records{instance="a",table="accounts"}', values: 0+100x320 }
      - { series: 'mesa_state_capacity{instance="a",table="accounts"}', values: 319000x320 }
      - { series: 'mesa_state_records{instance="a",table="seats"}', values: 96x320 }
      - { series: 'mesa_state_capacity{instance="a",table="seats"}', values: 100x320 }
      - { series: 'mesa_state_records{instance="b",table="seats"}', values: 96x320 }
      - { series: 'mesa_state_capacity{instance="b",table="seats"}', values: 100x320 }
    alert_rule_test:
      - alertname: MesaCapacityLow
        eval_time: 26h
        exp_alerts:
          - exp_labels: { severity: warning, table: seats }
            exp_annotations: { summary: "The table seats has used 96% of its capacity." }
      - alertname: MesaCapacityFullWithinAMonth
        eval_time: 26h
        exp_alerts:
          - exp_labels: { severity: warning, table: accounts }
            exp_annotations: { summary: "The table accounts will reach its capacity in 10 days." }
