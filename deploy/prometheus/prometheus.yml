# The least that Prometheus needs to watch a fleet. relay-targets.yml lists each daemon's --metrics address:
#
#   - {targets: ["10.0.10.1:7410"], labels: {instance: gw1}}
#   - {targets: ["10.0.1.1:7411"], labels: {instance: front1}}
#
# If you run relay-edge, relay-edge-targets.yml lists each of its processes, under its gateway's name:
#
#   - {targets: ["10.0.10.1:9301", "10.0.10.1:9302"], labels: {instance: gw1}}
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [relay-alerts.yml]

scrape_configs:
  - job_name: relay # the alerts know it by this name
    file_sd_configs:
      - files: [relay-targets.yml]
    relabel_configs: # or a host's agent and its front would share their series
      - {source_labels: [__address__], regex: '.*:(\d+)', target_label: port}
  - job_name: relay-edge
    file_sd_configs:
      - files: [relay-edge-targets.yml]
    relabel_configs:
      - {source_labels: [__address__], regex: '.*:(\d+)', target_label: port}
