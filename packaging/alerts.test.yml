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
  - name: a full data directory alerts, although the drives have room
    interval: 1m
    input_series:
      - {series: 'kelpie_data_free_bytes{instance="full"}', values: 1x5}
      - {series: 'kelpie_data_used_bytes{instance="full"}', values: 99x5}
      - {series: 'kelpie_data_free_bytes{instance="roomy"}', values: 50x5}
      - {series: 'kelpie_data_used_bytes{instance="roomy"}', values: 50x5}
    alert_rule_test:
      - alertname: KelpieDataDirectoryNearlyFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: full, severity: warning}
            exp_annotations:
              summary: "The data directory of full is nearly full, and writes stop when it is. Free space there."
