# Alert rules for the metrics of `qblock monitor run`.
groups:
  - name: qblock
    rules:
      - alert: QblockUnavailable
        expr: qblock_health{health="unavailable"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Some blocks have no majority. Start the nodes that `qblock status` names.
      - alert: QblockDataLoss
        expr: qblock_volumes_with_losses > 0
        labels: { severity: critical }
        annotations:
          summary: Blocks of {{ $value }} volumes give EIO because writes may be lost. See `qblock loss list`.
      - alert: QblockNodeUnconfirmed
        expr: qblock_node_unconfirmed_groups > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Node {{ $labels.node }} has rebooted and does not vote in {{ $value }} groups. Start the partners that `qblock status` names, or run `qblock node confirm` if {{ $labels.host }} was not restored.
      - alert: QblockFull
        expr: qblock_health{health="full"} == 1
        labels: { severity: critical }
        annotations:
          summary: New blocks are refused. Delete volumes or snapshots, or add nodes.
      - alert: QblockPoolFull
        expr: qblock_pool_full == 1
        labels: { severity: warning }
        annotations:
          summary: Pool {{ $labels.pool }} is at its quota, and its guests pause. See `qblock volume usage`.
      - alert: QblockFillingFast
        expr: qblock_time_until_full_seconds < 4 * 3600
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The cluster is full in {{ $value | humanizeDuration }} at the current rate.
      - alert: QblockNearlyFull
        expr: sum(qblock_node_available_bytes) / sum(qblock_node_capacity_bytes) < 0.02
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the capacity is left for new blocks.
      - alert: QblockControllersUnavailable
        expr: qblock_controllers_available == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No new writer can start, and no node can be replaced. See `qblock status`.
      - alert: QblockControllerDown
        expr: qblock_controller_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Controller {{ $labels.controller }} is down.
      - alert: QblockNodeDown
        expr: qblock_node_up == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.node }} on {{ $labels.host }} is down.
      - alert: QblockDiskHung
        expr: qblock_node_disk_stall_seconds > 0
        labels: { severity: warning }
        annotations:
          summary: The disk of node {{ $labels.node }} on {{ $labels.host }} completes no I/O.
      - alert: QblockNodeSlow
        expr: qblock_node_slow_seconds > 60
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.node }} on {{ $labels.host }} is much slower than its partners. Check its disk and network.
      - alert: QblockGatewayDown
        # The metric is absent while the controllers elect a leader.
        expr: last_over_time(qblock_gateway_up[5m]) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Gateway {{ $labels.gateway }} has stopped reporting.
      - alert: QblockRepairStalled
        expr: qblock_repair_remaining_bytes > 0 and deriv(qblock_repair_remaining_bytes[15m]) >= 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Missing copies are not being restored. `qblock status` gives the cause.
      - alert: QblockNoHostHeadroom
        expr: qblock_can_absorb_loss{domain="host"} == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Three copies would not fit after the loss of a host. Add nodes.
      - alert: QblockIoErrors
        expr: increase(qblock_gateway_errors_total{reason="other"}[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: Gateway {{ $labels.gateway }} has failed requests. See its log.
      - alert: QblockSlowWrites
        expr: >-
          histogram_quantile(0.99,
            sum by (le) (rate(qblock_gateway_latency_seconds_bucket{operation="write"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 write latency is {{ $value | humanizeDuration }}.
      - alert: QblockDamagedCopies
        expr: increase(qblock_node_damaged_copy_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Node {{ $labels.node }} has found damaged copies. Check its disk.
      - alert: QblockCatalogNearlyFull
        expr: qblock_catalog_bytes >= 0.8 * qblock_catalog_limit_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: New volumes and snapshots will soon be refused. See `qblock status`.
      - alert: QblockScheduleOverdue
        expr: qblock_schedule_overdue_volumes > 0 and qblock_schedule_paused == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Schedule {{ $labels.schedule }} has missed two periods of {{ $value }} volumes. Check the scheduler.
      - alert: QblockSchedulePaused
        expr: qblock_schedule_paused == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Schedule {{ $labels.schedule }} creates no snapshots, for lack of space. See `qblock status`.
      - alert: QblockMirrorLag
        expr: qblock_mirror_lag_seconds > 3 * qblock_mirror_interval_seconds
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The mirror of pool {{ $labels.pool }} is {{ $value | humanizeDuration }} behind. See `qblock mirror status`.
      - alert: QblockCertificateExpiring
        expr: qblock_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.name }} expires within 30 days. Check the authority.
      - alert: QblockMonitorDown
        expr: absent(qblock_cluster_reachable == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The monitor is down or reaches no controller and no node.
