# A whole configuration for Prometheus. Put in your nodes, or copy the job and the rule file into your own.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  # The rules and the dashboard select this job by its name.
  - job_name: larkspur
    # Leave these two out if the nodes have no TLS.
    scheme: https
    tls_config: {ca_file: ca.pem}
    static_configs:
      - targets: [10.0.0.1:8080, 10.0.0.2:8080, 10.0.0.3:8080]
