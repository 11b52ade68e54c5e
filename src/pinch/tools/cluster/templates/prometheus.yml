# Written by `pinch cluster monitoring`. Paths are relative to this file.
global:
  scrape_interval: 30s
  evaluation_interval: 30s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: pinch
    authorization:
      credentials_file: token
    tls_config:
      ca_file: ca.pem
    file_sd_configs:
      - files: [targets.json]
