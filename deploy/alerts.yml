# Prometheus alert rules for one cluster. Each `runbook` is a section of the manual that says what to do.
groups:
  - name: larkspur
    rules:
      - alert: LarkspurProviderDown
        expr: max by (provider) (larkspur_gate_operations_down) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.provider }} provider is down"
          runbook: docs/runbook.md#provider-down

      - alert: LarkspurProviderFailing
        expr: |
          sum by (provider) (larkspur_gate_recent_failures) / sum by (provider) (larkspur_gate_recent_calls) >= 0.5
            unless max by (provider) (larkspur_gate_operations_down) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.provider }} provider fails {{ $value | humanizePercentage }} of its calls"
          runbook: docs/runbook.md#provider-down

      - alert: LarkspurProviderThrottles
        expr: min by (provider) (larkspur_gate_calls_per_second) < +Inf
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Calls to the {{ $labels.provider }} provider are held back"
          runbook: docs/runbook.md#slow-settling

      - alert: LarkspurSlowSettling
        expr: |
          sum(larkspur_backlog_orders{state=~"moving|finishing"})
            > 100 + 10 * sum(rate(larkspur_orders_accepted_total[1m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} orders are unfinished"
          runbook: docs/runbook.md#slow-settling

      - alert: LarkspurOrderWaiting
        expr: max(larkspur_oldest_pending_seconds) > 15
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "An order has been pending for {{ $value | humanizeDuration }}"
          runbook: docs/runbook.md#slow-settling

      - alert: LarkspurBacklogFilling
        expr: sum(larkspur_backlog_orders) / (sum(larkspur_backlog_limit) > 0) > 0.5
        labels: {severity: page}
        annotations:
          summary: "The backlog is at {{ $value | humanizePercentage }} of its limit"
          runbook: docs/runbook.md#backlog-filling

      # Every dead letter pages, since only an operator moves it, and a hold may run out meanwhile.
      - alert: LarkspurStuckOrders
        expr: sum by (reason) (larkspur_dead_letters{reason=~".*_unavailable|hold_expired"}) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} dead letters wait for a replay ({{ $labels.reason }})"
          runbook: docs/runbook.md#stuck-orders

      - alert: LarkspurPoison
        expr: sum(larkspur_dead_letters{reason="processing_error"}) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} messages or calls are parked, and may be captures or refunds"
          runbook: docs/runbook.md#poison

      - alert: LarkspurFollowUpRefused
        expr: sum(larkspur_dead_letters{reason="provider_refused"}) > 0
        labels: {severity: page}
        annotations:
          summary: "A provider has refused {{ $value | humanize }} captures or undos"
          runbook: docs/runbook.md#capture-or-undo-refused

      - alert: LarkspurNodeDown
        expr: up{job="larkspur"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/runbook.md#node-down

      - alert: LarkspurNotScraped
        expr: absent(up{job="larkspur"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Prometheus has no job named larkspur, so no other alert can fire"
          runbook: docs/runbook.md#alarms

      - alert: LarkspurReplicaNotReady
        expr: larkspur_replicas_unready > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} replicas that are not ready"
          runbook: docs/runbook.md#replica-not-ready

      - alert: LarkspurNoLeader
        expr: max(larkspur_replicas_leaderless) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "A node knows no leader for {{ $value }} of its replicas"
          runbook: docs/runbook.md#replica-not-ready

      - alert: LarkspurShardClosed
        expr: sum(larkspur_groups_closed) > 0
        # A leader that has been replaced may close for a moment before it learns that.
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups are closed, and their customers get 503"
          runbook: docs/runbook.md#shard-closed

      - alert: LarkspurFenceLost
        expr: sum(larkspur_fences_lost) > 0
        labels: {severity: page}
        annotations:
          summary: "A provider's adapter has lost {{ $value }} fences, and may have lost calls"
          runbook: docs/runbook.md#fence-missing

      - alert: LarkspurFenceAwaited
        expr: sum(larkspur_fences_awaited) > 0 unless sum(larkspur_fences_lost) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Calls are held back until the providers take {{ $value }} fences"
          runbook: docs/runbook.md#fence-missing

      - alert: LarkspurOrdersTurnedAway
        expr: |
          sum(rate(larkspur_http_requests_seconds_count{method="POST", route="/v1/customers/{customer}/orders", status="503"}[1m]))
            / sum(rate(larkspur_http_requests_seconds_count{method="POST", route="/v1/customers/{customer}/orders"}[1m])) > 0.01
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of new orders get a 503"
          runbook: docs/runbook.md#overload

      - alert: LarkspurSlowAccepts
        expr: |
          histogram_quantile(0.99, sum by (le) (
            rate(larkspur_http_requests_seconds_bucket{method="POST", route="/v1/customers/{customer}/orders", status="202"}[1m]))) > 0.05
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "One order in a hundred takes over {{ $value | humanizeDuration }} to be accepted"
          runbook: docs/runbook.md#overload

      - alert: LarkspurDiskFilling
        expr: disk_free_bytes{job="larkspur"} / disk_total_bytes{job="larkspur"} < 0.25
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"
          runbook: docs/runbook.md#disk-filling

      - alert: LarkspurStorageFull
        expr: sum(larkspur_storage_full) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards refuse new orders for want of disk"
          runbook: docs/runbook.md#disk-filling

      - alert: LarkspurCertificateExpiring
        expr: larkspur_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/security.md#certificates

      - alert: LarkspurArchiveFailing
        expr: increase(larkspur_archive_failures_total[5m]) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} fails to {{ $labels.of }} archived orders"
          runbook: docs/runbook.md#archive-failing

      - alert: LarkspurPurgeLate
        expr: larkspur_purge_age_ratio > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The files of {{ $labels.instance }} may hold erased data for longer than --erase-within"
          runbook: docs/erasure.md#when-the-files-lose-it

      - alert: LarkspurNoBackup
        expr: max(larkspur_backup_on) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has no backup, so its nodes' disks have the only copies of its orders"
          runbook: docs/backup.md#turning-the-backup-on

      - alert: LarkspurBackupBehind
        expr: max(larkspur_backup_lag_seconds) > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A restore would lose the last {{ $value | humanizeDuration }} or more"
          runbook: docs/runbook.md#backup-behind

      # A new leader counts its lag from zero, so frequent elections would hide this from the rule above.
      - alert: LarkspurBackupLacksBase
        expr: sum(larkspur_backup_groups_without_base) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The backup has no current base of {{ $value }} groups"
          runbook: docs/runbook.md#backup-behind

      - alert: LarkspurBackupFailing
        expr: max_over_time(larkspur_backup_failing[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has failed to use the backup's store, or has found damage there"
          runbook: docs/runbook.md#backup-behind

      - alert: LarkspurFeedBehind
        expr: max(larkspur_feed_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Events have waited {{ $value | humanizeDuration }} for Kafka, and pile up on the nodes' disks"
          runbook: docs/runbook.md#feed-behind

      - alert: LarkspurFeedPartlyOn
        expr: 0 < sum(larkspur_feed_on) < count(larkspur_backlog_limit > 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The feed is on in only {{ $value }} shards, and the others' orders have no events"
          runbook: docs/runbook.md#feed-behind
