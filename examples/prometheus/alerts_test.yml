# Checks alerts.yml at Prometheus's default of one scrape a minute:
#   promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      # Sending moves from one node to another while the receiver is down.
      - {series: 'skewmon_alert_failing{instance="n1", receiver="webhook h"}', values: 0 1 1 0 0 0}
      - {series: 'skewmon_alert_failing{instance="n2", receiver="webhook h"}', values: 0 0 0 1 1 0}
    alert_rule_test:
      - alertname: SkewmonAlertsUndelivered
        eval_time: 3m
        exp_alerts:
          - exp_labels: {receiver: webhook h}
            exp_annotations: {summary: skewmon cannot deliver alerts to webhook h.}
      - {alertname: SkewmonAlertsUndelivered, eval_time: 5m}
  - interval: 1m
    input_series:
      - {series: 'up{job="skewmon", instance="n1"}', values: 1x5}
      - {series: 'skewmon_ready{job="skewmon", instance="n1"}', values: 1 0x4}
      - {series: 'skewmon_shard_history_bytes{shard="0"}', values: 1 9x4}
      - {series: 'skewmon_shard_limit_bytes{shard="0"}', values: 9x5}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 3}]
