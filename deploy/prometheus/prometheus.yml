# A start for your own configuration. The rules depend on the job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: shardwitness-server
    static_configs:
      - targets:
          - witness-0.example.net:7401
          - witness-1.example.net:7401
          - witness-2.example.net:7401
          - witness-3.example.net:7401
          - witness-4.example.net:7401
          - witness-5.example.net:7401
          - witness-6.example.net:7401
          - witness-7.example.net:7401
          - witness-8.example.net:7401
          - witness-9.example.net:7401

  - job_name: shardwitness-relay
    static_configs:
      - targets:
          - relay-a.example.net:7411
          - relay-b.example.net:7411

  - job_name: shardwitness-watch
    static_configs:
      - targets:
          - watcher.example.net:7405

  # If you feed a SIEM, list its machines here.
  - job_name: shardwitness-tail
    static_configs:
      - targets: []

  - job_name: shardwitness-emitter
    static_configs:
      - targets:
          - web-1.example.net:7402
    # The Go runtime's series would be most of the cost of a large fleet.
    metric_relabel_configs:
      - source_labels: [__name__]
        regex: go_.*
        action: drop
