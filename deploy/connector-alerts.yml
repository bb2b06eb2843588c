# Prometheus alert rules for a connector. docs/connector.md gives the response to each alert.
groups:
  - name: dovetail-connector
    rules:
      - alert: DovetailConnectorDown
        expr: up{job="dovetail-connector"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: DovetailConnectorNotReady
        expr: dovetail_connector_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot pay; /readyz has the cause"
      - alert: DovetailConnectorValidatorUnreachable
        expr: dovetail_connector_validator_reachable == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches no validator of --node"
      - alert: DovetailConnectorUpgradeRequired
        expr: dovetail_connector_upgrade_required == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks a scheduled protocol version"
      - alert: DovetailConnectorFileError
        expr: dovetail_connector_file_error == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot read or write one of its files; its log names it"
      - alert: DovetailConnectorOverloaded
        expr: rate(dovetail_connector_problems_total{code="overloaded"}[5m]) > 0 or dovetail_connector_memory_budget_ratio > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has used up its memory budget"
      - alert: DovetailConnectorCertificateExpiring
        expr: dovetail_connector_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: DovetailConnectorDailyLimitNear
        expr: dovetail_connector_max_daily_limit_ratio > 0.9
        labels: { severity: warning }
        annotations:
          summary: "A token of {{ $labels.instance }} has used {{ $value | humanizePercentage }} of its daily limit"
      - alert: DovetailConnectorBalanceLow
        expr: dovetail_connector_balance < dovetail_connector_low_balance_threshold
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.account }} has {{ $value }} {{ $labels.currency }}"
      - alert: DovetailConnectorBalanceUnknown
        expr: dovetail_connector_low_balance_threshold unless dovetail_connector_balance
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read a balance of {{ $labels.account }} in {{ $labels.currency }}"
