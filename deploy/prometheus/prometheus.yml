# The targets are the monitoring ports of `mesa cluster`. The alert rules and the dashboard expect this job name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: mesa
    static_configs:
      - targets: ["127.0.0.1:8908", "127.0.0.1:8909", "127.0.0.1:8910", "127.0.0.1:8911"]
