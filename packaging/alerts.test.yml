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
  - name: a backup's age alerts, also if its runner has died
    interval: 1m
    input_series:
      - {series: 'kelpie_schedule_oldest_backup_timestamp_seconds{schedule="dead"}', values: 0x200}
      - {series: 'kelpie_schedule_period_seconds{schedule="dead"}', values: 3600x200}
      - {series: 'kelpie_schedule_oldest_backup_timestamp_seconds{schedule="alive"}', values: 0+60x200}
      - {series: 'kelpie_schedule_period_seconds{schedule="alive"}', values: 3600x200}
    alert_rule_test:
      - {alertname: KelpieBackupOverdue, eval_time: 2h, exp_alerts: []}
      - alertname: KelpieBackupOverdue
        eval_time: 3h
        exp_alerts:
          - exp_labels: {schedule: dead, severity: critical}
            exp_annotations:
              summary: "A disk of the schedule dead has missed a whole period. See the log of kelpie schedule run."
