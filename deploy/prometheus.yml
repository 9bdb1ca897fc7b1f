# Scrapes every replica. The alert rules expect a job name that starts with "detnewton".
rule_files: [alerts.yml]

scrape_configs:
  - job_name: detnewton
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/detnewton/ca.crt
    authorization:
      credentials_file: /etc/prometheus/detnewton/reader.token
    static_configs:
      - targets:
          - c0.example.com:7400
          - c1.example.com:7400
          - c2.example.com:7400
          - c3.example.com:7400
          - c4.example.com:7400
