# A Prometheus configuration for a server on the validator's host.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: dovetail
    static_configs:
      - targets: ["127.0.0.1:7400"]
