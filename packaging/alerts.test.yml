rule_files: [alerts.yml]
tests:
  - name: a stall alerts, and progress does not
    interval: 1m
    input_series:
      - {series: 'kelpie_recovery_objects_left{instance="stuck"}', values: 9x20}
      - {series: 'kelpie_recovery_copied_bytes_total{instance="stuck"}', values: 5x20}
      - {series: 'kelpie_recovery_objects_left{instance="busy"}', values: 9x20}
      - {series: 'kelpie_recovery_copied_bytes_total{instance="busy"}', values: 0+100x20}
    alert_rule_test:
      - alertname: KelpieRecoveryStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: stuck, severity: critical}
            exp_annotations: {summary: "stuck has data to copy and is copying none. Is recovery paused?"}
