# Run with: promtool test rules deploy/connector-alerts_test.yml
rule_files: [connector-alerts.yml]
evaluation_interval: 1m
tests:
  # Every series is healthy for 10 minutes, and then faulty.
  - interval: 1m
    input_series:
      - { series: 'up{instance="c", job="dovetail-connector"}', values: 1x10 0x10 }
      - { series: 'dovetail_connector_ready{instance="c"}', values: 1x10 0x10 }
      - { series: 'dovetail_connector_validator_reachable{instance="c"}', values: 1x10 0x10 }
      - { series: 'dovetail_connector_upgrade_required{instance="c"}', values: 0x10 1x10 }
      - { series: 'dovetail_connector_file_error{instance="c"}', values: 0x10 1x10 }
      - { series: 'dovetail_connector_memory_budget_ratio{instance="c"}', values: 0.5x10 0.95x10 }
      - { series: 'dovetail_connector_tls_certificate_expiry_timestamp_seconds{instance="c"}', values: 2000000x10 1000000x10 }
      - { series: 'dovetail_connector_max_daily_limit_ratio{instance="c"}', values: 0.5x10 0.95x10 }
      - { series: 'dovetail_connector_balance{instance="c", account="F3-1"}', values: 100x10 99.5x10 }
      - { series: 'dovetail_connector_low_balance_threshold{instance="c", account="F3-1"}', values: 100x10 100x10 }
      - { series: 'dovetail_connector_low_balance_threshold{instance="c", account="F3-2"}', values: _x11 100x10 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS[10m])', eval_time: 10m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="DovetailConnectorDown"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorNotReady"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorValidatorUnreachable"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorUpgradeRequired"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorFileError"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorOverloaded"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorDailyLimitNear"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorBalanceLow"}', value: 1 }
          - { labels: '{alertname="DovetailConnectorBalanceUnknown"}', value: 1 }
