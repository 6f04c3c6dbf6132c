# Example Prometheus rules. They assume that every node's --api address is scraped by a job named kelpie.
# After a change: promtool test rules alerts.test.yml
groups:
  - name: kelpie
    rules:
      - alert: KelpieNodeNotServing
        expr: up{job="kelpie"} == 0 or kelpie_joined == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not running, or has not joined its cluster."
      - alert: KelpieSeveralNodesDown
        expr: max(kelpie_nodes_down) >= 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes are down, so some data may have one copy left. See kelpie status."
      - alert: KelpieDegraded
        expr: max(kelpie_degraded) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Some data has had fewer than three copies for an hour. See kelpie status."
      - alert: KelpieCannotLoseARack
        expr: max(kelpie_critical_racks) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Losing one rack would stop disks or lose data. kelpie status says which."
      - alert: KelpieGuestErrors
        expr: increase(kelpie_guest_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Guests on {{ $labels.instance }} got I/O errors. Their filesystems may be read-only now."
      - alert: KelpieSlowWrites
        expr: histogram_quantile(0.99, rate(kelpie_guest_wait_seconds_bucket{op=~"write|flush"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One {{ $labels.op }} in a hundred on {{ $labels.instance }} waits over 100 ms."
      - alert: KelpieRecoveryStalled
        expr: kelpie_recovery_objects_left > 0 and rate(kelpie_recovery_copied_bytes_total[5m]) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has data to copy and is copying none. Is recovery paused?"
      - alert: KelpieLogsUnsettled
        expr: kelpie_logs_unsettled > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Logs on {{ $labels.instance }} still await repair. See kelpie status."
      - alert: KelpieDamagedObjects
        expr: kelpie_damaged_objects > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Copies on {{ $labels.instance }} fail their checksums. Check its drive."
      - alert: KelpieDriveOutOfUse
        expr: kelpie_drive_state{state=~"stalled|failed|missing"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.drive }} of {{ $labels.instance }} is {{ $labels.state }}. See kelpie drive list."
      - alert: KelpieLogDeviceFailed
        expr: kelpie_log_device_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The drive of the data folder of {{ $labels.instance }} has failed. Its VMs run on, but its node can't restart until that is replaced."
      - alert: KelpieScrubOverdue
        expr: kelpie_scrub_round_seconds > kelpie_scrub_period_seconds
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hasn't scrubbed its copies in time. See kelpie status."
      - alert: KelpieNodeNearlyFull
        expr: kelpie_free_bytes / (kelpie_free_bytes + kelpie_used_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its space left. Add nodes."
      - alert: KelpieDataDirectoryNearlyFull
        expr: kelpie_data_free_bytes / (kelpie_data_free_bytes + kelpie_data_used_bytes) < 0.15
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The data directory of {{ $labels.instance }} is nearly full, and writes stop when it is. Free space there."
      - alert: KelpieEpochsDiffer
        expr: max(kelpie_epoch) != min(kelpie_epoch)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes disagree on the epoch. The network may be partitioned."
      - alert: KelpieBackupOverdue
        expr: time() - kelpie_schedule_oldest_backup_timestamp_seconds > 2 * kelpie_schedule_period_seconds
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "A disk of the schedule {{ $labels.schedule }} has missed a whole period. See the log of kelpie schedule run."
      - alert: KelpieScheduleFailing
        expr: kelpie_schedule_failing_disks > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Runs of the schedule {{ $labels.schedule }} keep failing. See the log of kelpie schedule run."
