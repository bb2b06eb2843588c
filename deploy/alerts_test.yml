# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  # A healthy validator at peak load, with one short restart and one repaired record.
  - interval: 1m
    input_series:
      - { series: 'up{instance="v0", job="dovetail"}', values: 1x20 }
      - { series: 'dovetail_block_age_seconds{instance="v0"}', values: 2x20 }
      - { series: 'dovetail_round_interval_seconds{instance="v0"}', values: 2x20 }
      - { series: 'dovetail_reachable_stake_ratio{instance="v0"}', values: 0.95x20 }
      - { series: 'dovetail_lag_blocks{instance="v0"}', values: 1x5 50 1x13 }
      - { series: 'dovetail_ready{instance="v0"}', values: 1x5 0 0 1x12 }
      - { series: 'dovetail_oldest_pending_transfer_age_seconds{instance="v0"}', values: 3x20 }
      - { series: 'dovetail_api_rejections_total{instance="v0", code="overloaded"}', values: 0+60x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="settled"}', values: 0+240000x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="reserved"}', values: 0+1200x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="voided"}', values: 0+1200x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="timed_out"}', values: 0+1200x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="queued"}', values: 0+1200x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="cancelled"}', values: 0+1200x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="delivered"}', values: 0+1200x20 }
      - { series: 'dovetail_entries_total{instance="v0", result="insufficient_funds"}', values: 0+60x20 }
      - { series: 'dovetail_beacon_reachable_shares{instance="v0"}', values: 100x20 }
      - { series: 'dovetail_beacon_threshold_shares{instance="v0"}', values: 53x20 }
      - { series: 'dovetail_beacon_shares_missing{instance="v0"}', values: 0x20 }
      - { series: 'dovetail_disk_available_bytes{instance="v0"}', values: 5000000000000-150000000x20 }
      - { series: 'dovetail_disk_size_bytes{instance="v0"}', values: 10000000000000x20 }
      - { series: 'dovetail_damaged_records{instance="v0"}', values: 0x5 1 0x13 }
      - { series: 'dovetail_equivocations_total{instance="v0"}', values: 1x20 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: [] }

  - interval: 1m
    input_series:
      - { series: 'up{instance="v0", job="dovetail"}', values: 0x20 }
    alert_rule_test:
      - alertname: DovetailValidatorDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical, job: dovetail }
            exp_annotations: { summary: "v0 does not answer scrapes" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_block_age_seconds{instance="v0"}', values: 21x20 }
      - { series: 'dovetail_round_interval_seconds{instance="v0"}', values: 2x20 }
    alert_rule_test:
      - alertname: DovetailLedgerStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 has applied no block for 21s" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_reachable_stake_ratio{instance="v0"}', values: 0.75x20 }
    alert_rule_test:
      - alertname: DovetailReachableStakeLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 reaches 75% of stake; blocks stop at two thirds" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_lag_blocks{instance="v0"}', values: 6x20 }
      - { series: 'dovetail_round_interval_seconds{instance="v0"}', values: 2x20 }
      - { series: 'dovetail_lag_blocks{instance="v1"}', values: 30x20 }
      - { series: 'dovetail_round_interval_seconds{instance="v1"}', values: 0.25x20 }
    alert_rule_test:
      - alertname: DovetailValidatorLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 is 6 blocks behind" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_ready{instance="v0"}', values: 0x20 }
    alert_rule_test:
      - alertname: DovetailValidatorNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 has not finished its restart procedure" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_oldest_pending_transfer_age_seconds{instance="v0"}', values: 31x20 }
    alert_rule_test:
      - alertname: DovetailTransferPendingTooLong
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 holds a transfer that is uncertified after 31s" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_api_rejections_total{instance="v0", code="overloaded"}', values: 0+1200x20 }
    alert_rule_test:
      - alertname: DovetailRequestsRejected
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning, code: overloaded }
            exp_annotations: { summary: "v0 rejects 20 requests a second with code overloaded" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_api_evicted_connections_total{instance="v0", pool="member"}', values: 0+5x20 }
    alert_rule_test:
      - alertname: DovetailConnectionsEvicted
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning, pool: member }
            exp_annotations: { summary: "v0 closes API connections because its member pool is full" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_entries_total{instance="v0", result="insufficient_funds"}', values: 0+1200x20 }
    alert_rule_test:
      - alertname: DovetailTransfersRejected
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning, result: insufficient_funds }
            exp_annotations: { summary: "20 transfers a second are certified with result insufficient_funds" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_beacon_reachable_shares{instance="v0"}', values: 70x20 }
      - { series: 'dovetail_beacon_threshold_shares{instance="v0"}', values: 53x20 }
      - { series: 'dovetail_reachable_stake_ratio{instance="v0"}', values: 0.7x20 }
    alert_rule_test:
      - alertname: DovetailBeaconSharesLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 reaches 70 beacon shares, close to or under the threshold" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_beacon_shares_missing{instance="v0"}', values: 1x20 }
    alert_rule_test:
      - alertname: DovetailBeaconSharesMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 lacks its firm's shares of the current or next beacon key" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_disk_available_bytes{instance="v0"}', values: 900000000000x20 }
      - { series: 'dovetail_disk_size_bytes{instance="v0"}', values: 10000000000000x20 }
    alert_rule_test:
      - alertname: DovetailDiskSpaceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 has under 10% of its disk free, or fills it within three days" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_disk_available_bytes{instance="v0"}', values: 500000000000-150000000x20 }
      - { series: 'dovetail_disk_size_bytes{instance="v0"}', values: 1000000000000x20 }
    alert_rule_test:
      - alertname: DovetailDiskSpaceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 has under 10% of its disk free, or fills it within three days" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_upgrade_required{instance="v0"}', values: 0x10 1x9 }
    alert_rule_test:
      - alertname: DovetailUpgradeRequired
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 lacks a scheduled protocol version, and stops within two epochs" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_damaged_records{instance="v0"}', values: 2x20 }
    alert_rule_test:
      - alertname: DovetailStoredRecordDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 has 2 damaged records that no peer has replaced" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_equivocations_total{instance="v0"}', values: 0x10 1x9 }
    alert_rule_test:
      - alertname: DovetailEquivocation
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 holds new proof that a validator signed conflicting messages" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_fork_height{instance="v0"}', values: 0x10 12345678x9 }
    alert_rule_test:
      - { alertname: DovetailLedgerForked, eval_time: 5m, exp_alerts: [] }
      - alertname: DovetailLedgerForked
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 holds proof of two certified blocks at height 12345678" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_retired_key_fork_height{instance="v0"}', values: 0x10 1x9 }
    alert_rule_test:
      - { alertname: DovetailRetiredKeysUsed, eval_time: 5m, exp_alerts: [] }
      - alertname: DovetailRetiredKeysUsed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical }
            exp_annotations: { summary: "v0 was served another history that retired keys have certified" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_resource_remaining{instance="v0", resource="tls_certificate_seconds"}', values: 172800x20 }
      - { series: 'dovetail_resource_low{instance="v0", resource="tls_certificate_seconds"}', values: 1x20 }
      - { series: 'dovetail_resource_remaining{instance="v1", resource="tls_certificate_seconds"}', values: 5000000x20 }
      - { series: 'dovetail_resource_low{instance="v1", resource="tls_certificate_seconds"}', values: 0x20 }
      - { series: 'dovetail_resource_low{instance="v0", resource="allowance_transfers", subject="firm 3"}', values: 1x20 }
      - { series: 'dovetail_resource_low{instance="v0", resource="allowance_transfers", subject="firm 4"}', values: 0x20 }
      - { series: 'dovetail_resource_low{instance="v0", resource="validator_ids"}', values: 1x20 }
      - { series: 'dovetail_resource_low{instance="v0", resource="firm_ids"}', values: 0x20 }
    alert_rule_test:
      - alertname: DovetailCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: critical, resource: tls_certificate_seconds }
            exp_annotations: { summary: "v0 serves a TLS certificate that expires in 2d 0h 0m 0s" }
      - alertname: DovetailAllowanceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning, resource: allowance_transfers, subject: firm 3 }
            exp_annotations: { summary: "firm 3 has used over 90% of its burst; after that, its new submissions are rate_limited" }
      - alertname: DovetailResourceLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning, resource: validator_ids }
            exp_annotations: { summary: "v0 has under 10% of validator_ids left" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_archive_failing{instance="v0"}', values: 1x90 }
      - { series: 'dovetail_archive_backlog_blocks{instance="v0"}', values: 0+30x90 }
      - { series: 'dovetail_round_interval_seconds{instance="v0"}', values: 2x90 }
      - { series: 'dovetail_archive_backlog_blocks{instance="v1"}', values: 0+30x90 }
      - { series: 'dovetail_round_interval_seconds{instance="v1"}', values: 0.25x90 }
      - { series: 'dovetail_history_damaged_objects{instance="v0"}', values: 3x90 }
      - { series: 'dovetail_history_unchecked_blocks{instance="v0"}', values: 0x90 }
      - { series: 'dovetail_history_unchecked_blocks{instance="v1"}', values: 0x10 9000-64x80 }
      - { series: 'dovetail_history_unchecked_blocks{instance="v2"}', values: 64x90 }
      - { series: 'dovetail_history_damaged_objects{instance="v2"}', values: 1x90 }
    alert_rule_test:
      - alertname: DovetailArchiveFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 cannot use its archive, so its disk grows and reads of old history fail" }
      - alertname: DovetailArchiveBehind
        eval_time: 90m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 archives blocks more slowly than they arrive" }
      - alertname: DovetailHistoryObjectDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 has 3 damaged history objects that it has not rebuilt from peers" }
          - exp_labels: { instance: v2, severity: warning }
            exp_annotations: { summary: "v2 has 1 damaged history objects that it has not rebuilt from peers" }
      - alertname: DovetailHistoryIncomplete
        eval_time: 60m
        exp_alerts:
          - exp_labels: { instance: v2, severity: warning }
            exp_annotations: { summary: "v2 makes no progress with 64 old blocks that it still has to find or fetch" }

  - interval: 1m
    input_series:
      - { series: 'dovetail_clock_synchronized{instance="v0"}', values: 0x20 }
      - { series: 'dovetail_clock_synchronized{instance="v1"}', values: 0x2 1x18 }
    alert_rule_test:
      - alertname: DovetailClockUnsynchronized
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: v0, severity: warning }
            exp_annotations: { summary: "v0 has no synchronized clock" }
