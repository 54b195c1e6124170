# Prometheus rules for the failures that skewmon cannot report by itself.
# They assume that the nodes are scraped as job "skewmon".
groups:
  - name: skewmon
    rules:
      - alert: SkewmonNotReady
        expr: absent(skewmon_ready == 1)
        for: 30s
        annotations:
          summary: No skewmon node can save events, so nothing is being checked.
      - alert: SkewmonNodeDown
        expr: up{job="skewmon"} == 0 or skewmon_ready == 0
        for: 2m
        annotations:
          summary: "skewmon node {{ $labels.instance }} is down or not ready."
      - alert: SkewmonDiskFull
        expr: skewmon_shard_history_bytes >= (skewmon_shard_limit_bytes > 0)
        for: 30s
        annotations:
          summary: "Shard {{ $labels.shard }} has nearly filled a disk, or --disk-limit, and refuses events."
      - alert: SkewmonAlertsUndelivered
        expr: sum by (receiver) (skewmon_alert_failing) > 0
        for: 2m
        annotations:
          summary: "skewmon cannot deliver alerts to {{ $labels.receiver }}."
