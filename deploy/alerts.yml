# Prometheus alert rules for a validator. docs/operations.md gives the response to each alert.
groups:
  - name: dovetail
    rules:
      - alert: DovetailValidatorDown
        expr: up{job="dovetail"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: DovetailLedgerStalled
        expr: dovetail_block_age_seconds > 10 + 5 * dovetail_round_interval_seconds
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has applied no block for {{ $value | humanizeDuration }}"
      - alert: DovetailReachableStakeLow
        expr: dovetail_reachable_stake_ratio < 0.8
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value | humanizePercentage }} of stake; blocks stop at two thirds"
      - alert: DovetailUpgradeRequired
        expr: dovetail_upgrade_required == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks a scheduled protocol version, and stops within two epochs"
      - alert: DovetailValidatorLagging
        expr: dovetail_lag_blocks > 5 and dovetail_lag_blocks * dovetail_round_interval_seconds > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind"
      - alert: DovetailValidatorNotReady
        expr: dovetail_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not finished its restart procedure"
      - alert: DovetailTransferPendingTooLong
        expr: dovetail_oldest_pending_transfer_age_seconds > 30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds a transfer that is uncertified after {{ $value | humanizeDuration }}"
      - alert: DovetailRequestsRejected
        expr: rate(dovetail_api_rejections_total[5m]) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} rejects {{ $value | humanize }} requests a second with code {{ $labels.code }}"
      - alert: DovetailConnectionsEvicted
        expr: rate(dovetail_api_evicted_connections_total{pool!="public"}[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} closes API connections because its {{ $labels.pool }} pool is full"
      - alert: DovetailTransfersRejected
        expr: rate(dovetail_entries_total{result!~"settled|reserved|voided|timed_out|queued|cancelled|delivered"}[5m]) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} transfers a second are certified with result {{ $labels.result }}"
      - alert: DovetailBeaconSharesLow
        expr: dovetail_beacon_reachable_shares < 1.4 * dovetail_beacon_threshold_shares and dovetail_reachable_stake_ratio < 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} beacon shares, close to or under the threshold"
      - alert: DovetailBeaconSharesMissing
        expr: dovetail_beacon_shares_missing == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks its firm's shares of the current or next beacon key"
      - alert: DovetailDiskSpaceLow
        expr: dovetail_disk_available_bytes / dovetail_disk_size_bytes < 0.1 or predict_linear(dovetail_disk_available_bytes[6h], 3 * 86400) < 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has under 10% of its disk free, or fills it within three days"
      - alert: DovetailStoredRecordDamaged
        expr: dovetail_damaged_records > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged records that no peer has replaced"
      - alert: DovetailArchiveFailing
        expr: dovetail_archive_failing == 1 or rate(dovetail_archive_failed_reads_total[5m]) > 0.1 * rate(dovetail_archive_reads_total[5m])
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use its archive, so its disk grows and reads of old history fail"
      - alert: DovetailArchiveBehind
        expr: dovetail_archive_backlog_blocks * dovetail_round_interval_seconds > 3600 and delta(dovetail_archive_backlog_blocks[1h]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} archives blocks more slowly than they arrive"
      - alert: DovetailHistoryObjectDamaged
        expr: dovetail_history_damaged_objects > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged history objects that it has not rebuilt from peers"
      - alert: DovetailHistoryIncomplete
        expr: dovetail_history_unchecked_blocks > 0 and delta(dovetail_history_unchecked_blocks[30m]) >= 0
        for: 45m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} makes no progress with {{ $value }} old blocks that it still has to find or fetch"
      - alert: DovetailEquivocation
        expr: increase(dovetail_equivocations_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds new proof that a validator signed conflicting messages"
      - alert: DovetailLedgerForked
        expr: dovetail_fork_height > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds proof of two certified blocks at height {{ $value | printf \"%.0f\" }}"
      - alert: DovetailRetiredKeysUsed
        expr: dovetail_retired_key_fork_height > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} was served another history that retired keys have certified"
      - alert: DovetailCertificateExpiring
        expr: dovetail_resource_remaining{resource="tls_certificate_seconds"} and dovetail_resource_low == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} serves a TLS certificate that expires in {{ $value | humanizeDuration }}"
      - alert: DovetailAllowanceLow
        expr: dovetail_resource_low{resource="allowance_transfers"} == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.subject }} has used over 90% of its burst; after that, its new submissions are rate_limited"
      - alert: DovetailResourceLow
        expr: dovetail_resource_low{resource!~"tls_certificate_seconds|allowance_transfers|disk_bytes"} == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under 10% of {{ $labels.resource }} left"
      - alert: DovetailClockUnsynchronized
        expr: dovetail_clock_synchronized == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no synchronized clock"
