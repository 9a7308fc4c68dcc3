global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: guildhall
    file_sd_configs:
      # Copy this file from the deployment's admin directory.
      - files: [prometheus-targets.json]
