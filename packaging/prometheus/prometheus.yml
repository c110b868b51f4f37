# An example configuration. `ridgeway status --json` lists each node's metrics_url.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ridgeway
    static_configs:
      - targets: ["127.0.0.1:7001", "127.0.0.1:7003", "127.0.0.1:7005"]
