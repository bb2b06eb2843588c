# A Prometheus configuration for all of a firm's nodes. Paths are relative to this file; docs/fleet.md says how to create each.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: dovetail
    scheme: https
    tls_config:
      ca_file: ca.crt
      cert_file: access.crt
      key_file: access.pem
    file_sd_configs:
      - files: [targets.json]
