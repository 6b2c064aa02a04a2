# Scrapes a secure cluster. For an open one, leave out `scheme`, `authorization` and `tls_config`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: crank
    scheme: https
    # crank token new --principal prometheus --role monitor --lifetime 90d
    authorization: {credentials_file: crank.token}
    tls_config: {ca_file: ca.pem}
    # A list such as [{"targets": ["alpha:7401", "beta:7401"]}]. docs/operations/monitoring.md makes it from the cluster.
    file_sd_configs:
      - files: [nodes.json]
