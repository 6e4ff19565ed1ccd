# Prometheus for one farsolve cluster; docs/monitoring.md has the steps. Beside this file, put the cluster's ca.pem,
# and a user's token in farsolve.token. Replace the four addresses by one worker of each site, in both places.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # The whole cluster and its jobs, as these few workers see them.
  - job_name: farsolve
    scheme: https
    tls_config: &tls {ca_file: ca.pem}
    authorization: &token {type: Bearer, credentials_file: farsolve.token}
    static_configs:
      - targets: ["10.1.0.1:12000", "10.2.0.1:12000", "10.3.0.1:12000", "10.4.0.1:12000"]

  # Every worker's own figures. The workers list each other, and a target that several list is scraped once.
  - job_name: farsolve-workers
    scheme: https
    tls_config: *tls
    authorization: *token
    params: {scope: [worker]}
    http_sd_configs:
      - {url: "https://10.1.0.1:12000/metrics/targets", tls_config: *tls, authorization: *token}
      - {url: "https://10.2.0.1:12000/metrics/targets", tls_config: *tls, authorization: *token}
      - {url: "https://10.3.0.1:12000/metrics/targets", tls_config: *tls, authorization: *token}
      - {url: "https://10.4.0.1:12000/metrics/targets", tls_config: *tls, authorization: *token}
