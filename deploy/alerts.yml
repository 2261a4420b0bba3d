# Prometheus alert rules for one cluster. The nodes do the judging: each rule only shows a finding of their health report, and says how long
# it must last. The exceptions come first, and are about Prometheus not getting that report. Each `runbook` says what to do, and
# `larkspur status` gives the finding's figures.
groups:
  - name: larkspur
    rules:
      - alert: LarkspurNotScraped
        expr: absent(up{job="larkspur"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Prometheus has no job named larkspur, so no other alert can fire"
          runbook: docs/runbook.md#alarms

      - alert: LarkspurNodeDown
        expr: up{job="larkspur"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/runbook.md#node-down

      - alert: LarkspurNoHealthReport
        expr: up{job="larkspur"} == 1 unless on (instance) larkspur_health_age_seconds < 15
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} gives no health report, so its trouble would raise no alert"
          runbook: docs/runbook.md#health-unknown

      - alert: LarkspurClusterNotJudged
        expr: max(larkspur_health_judges_cluster) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No node that Prometheus reads leads the directory, so findings about the whole cluster raise no alert"
          runbook: docs/runbook.md#health-unknown

      - alert: LarkspurProviderDown
        expr: max by (provider) (larkspur_health_finding{kind="provider_down"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.provider }} provider is down"
          runbook: docs/runbook.md#provider-down

      - alert: LarkspurProviderFailing
        expr: max by (provider, subject) (larkspur_health_finding{kind="provider_failing", level="critical"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Most calls to {{ $labels.subject }} fail"
          runbook: docs/runbook.md#provider-down

      - alert: LarkspurProviderThrottles
        expr: max by (provider) (larkspur_health_finding{kind="provider_throttles"})
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Calls to the {{ $labels.provider }} provider are held back"
          runbook: docs/runbook.md#slow-settling

      - alert: LarkspurSlowSettling
        expr: max by (subject) (larkspur_health_finding{kind="work_late", level="critical"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The oldest {{ $labels.subject }} is late"
          runbook: docs/runbook.md#slow-settling

      - alert: LarkspurOrderWaiting
        expr: max(larkspur_health_finding{kind="order_waiting"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "An order has been pending for too long"
          runbook: docs/runbook.md#slow-settling

      - alert: LarkspurBacklogFilling
        expr: max(larkspur_health_finding{kind=~"backlog_filling|backlog_full"})
        labels: {severity: page}
        annotations:
          summary: "The backlog is past half of its limit"
          runbook: docs/runbook.md#backlog-filling

      # Every dead letter pages, since only an operator moves it, and a hold may run out meanwhile.
      - alert: LarkspurStuckOrders
        expr: |
          max by (reason) (label_replace(
            larkspur_health_finding{kind="dead_letters", subject!~"processing_error|provider_refused"}, "reason", "$1", "subject", "(.*)"))
        labels: {severity: page}
        annotations:
          summary: "Dead letters wait for a replay ({{ $labels.reason }})"
          runbook: docs/runbook.md#stuck-orders

      - alert: LarkspurPoison
        expr: max(larkspur_health_finding{kind="dead_letters", subject="processing_error"})
        labels: {severity: page}
        annotations:
          summary: "Messages or calls are parked, and may be captures or refunds"
          runbook: docs/runbook.md#poison

      - alert: LarkspurFollowUpRefused
        expr: max(larkspur_health_finding{kind="dead_letters", subject="provider_refused"})
        labels: {severity: page}
        annotations:
          summary: "A provider has refused captures or undos"
          runbook: docs/runbook.md#capture-or-undo-refused

      - alert: LarkspurRefundFailed
        expr: max(larkspur_health_finding{kind="refund_failed"})
        labels: {severity: ticket}
        annotations:
          summary: "A refund was turned down or sent back, so its customer has not been paid"
          runbook: docs/runbook.md#refund-failed

      - alert: LarkspurReplicaNotReady
        expr: max by (instance) (larkspur_health_finding{kind="replica_not_ready"})
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has replicas that are not ready"
          runbook: docs/runbook.md#replica-not-ready

      - alert: LarkspurNoLeader
        expr: max(larkspur_health_finding{kind=~"no_leader|shard_silent"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "A shard has no leader, or does not answer"
          runbook: docs/runbook.md#replica-not-ready

      # A leader that has been replaced may close for a moment before it learns that.
      - alert: LarkspurShardClosed
        expr: max(larkspur_health_finding{kind="shard_closed"})
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "A shard is closed, and its customers get 503"
          runbook: docs/runbook.md#shard-closed

      - alert: LarkspurFenceLost
        expr: max(larkspur_health_finding{kind="fence_lost"})
        labels: {severity: page}
        annotations:
          summary: "A provider's adapter has lost fences, and may have lost calls"
          runbook: docs/runbook.md#fence-missing

      - alert: LarkspurFenceAwaited
        expr: max(larkspur_health_finding{kind="fence_awaited"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Calls are held back until the providers take their fences"
          runbook: docs/runbook.md#fence-missing

      - alert: LarkspurOrdersTurnedAway
        expr: max(larkspur_health_finding{kind="orders_turned_away"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "New orders get a 503"
          runbook: docs/runbook.md#overload

      - alert: LarkspurSlowAccepts
        expr: max(larkspur_health_finding{kind="slow_accepts"})
        for: 4m
        labels: {severity: ticket}
        annotations:
          summary: "Orders are accepted slowly"
          runbook: docs/runbook.md#overload

      - alert: LarkspurDiskFilling
        expr: max by (instance) (larkspur_health_finding{kind="disk_filling"})
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has less than a quarter of its disk left"
          runbook: docs/runbook.md#disk-filling

      - alert: LarkspurStorageFull
        expr: max(larkspur_health_finding{kind="storage_full"})
        labels: {severity: page}
        annotations:
          summary: "Shards refuse new orders for want of disk"
          runbook: docs/runbook.md#disk-filling

      - alert: LarkspurCertificateExpiring
        expr: max by (instance, subject) (larkspur_health_finding{kind="certificate_expiring", level="warning"})
        labels: {severity: ticket}
        annotations:
          summary: "A certificate in the {{ $labels.subject }}'s chain expires within 30 days, says {{ $labels.instance }}"
          runbook: docs/security.md#certificates

      - alert: LarkspurCertificateExpiring
        expr: max by (instance, subject) (larkspur_health_finding{kind="certificate_expiring", level="critical"})
        labels: {severity: page}
        annotations:
          summary: "A certificate in the {{ $labels.subject }}'s chain expires within 4 days, says {{ $labels.instance }}"
          runbook: docs/security.md#certificates

      - alert: LarkspurArchiveFailing
        expr: max by (instance) (larkspur_health_finding{kind="archive_failing"})
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} fails to write or read archived orders"
          runbook: docs/runbook.md#archive-failing

      - alert: LarkspurPurgeLate
        expr: max by (instance) (larkspur_health_finding{kind="erasure_late"})
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Erased data may be kept for longer than --erase-within, says {{ $labels.instance }}"
          runbook: docs/erasure.md#when-the-files-lose-it

      - alert: LarkspurNoBackup
        expr: max(larkspur_health_finding{kind="no_backup"})
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has no backup, so its nodes' disks have the only copies of its orders"
          runbook: docs/backup.md#turning-the-backup-on

      - alert: LarkspurBackupBehind
        expr: max(larkspur_health_finding{kind="backup_behind"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A restore would lose the last 30 s or more"
          runbook: docs/runbook.md#backup-behind

      # A new leader counts its lag from zero, so frequent elections would hide this from the rule above.
      - alert: LarkspurBackupLacksBase
        expr: max(larkspur_health_finding{kind="backup_lacks_base"})
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The backup has no current base of some groups"
          runbook: docs/runbook.md#backup-behind

      - alert: LarkspurBackupFailing
        expr: max by (instance) (max_over_time(larkspur_health_finding{kind="backup_failing"}[15m]))
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has failed to use the backup's store, or has found damage there"
          runbook: docs/runbook.md#backup-behind

      - alert: LarkspurOldOrdersAway
        expr: max by (instance) (larkspur_health_finding{kind="old_orders_away"})
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} still lacks files of old orders, and answers 503 for them"
          runbook: docs/restore.md#opening-before-old-orders-are-back

      - alert: LarkspurFeedBehind
        expr: max(larkspur_health_finding{kind="feed_behind"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Events have waited for Kafka for over a minute, and pile up on the nodes' disks"
          runbook: docs/runbook.md#feed-behind

      - alert: LarkspurFeedPartlyOn
        expr: max(larkspur_health_finding{kind="feed_partly_on"})
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The feed is on in only some shards, and the others' orders have no events"
          runbook: docs/runbook.md#feed-behind

      # These two take every finding that has no rule above, so a kind that a later release adds raises an alert too.
      - alert: LarkspurCritical
        expr: |
          max by (kind, subject) (larkspur_health_finding{level="critical",
            kind!~"provider_(down|failing)|work_late|order_waiting|backlog_(filling|full)|dead_letters|no_leader|shard_(silent|closed)|fence_(lost|awaited)",
            kind!~"orders_turned_away|disk_filling|storage_full|certificate_expiring|archive_failing|backup_behind|feed_(behind|partly_on)"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The health report finds {{ $labels.kind }} {{ $labels.subject }}"
          runbook: docs/runbook.md#findings

      - alert: LarkspurWarning
        expr: |
          max by (kind, subject) (larkspur_health_finding{level="warning",
            kind!~"provider_throttles|refund_failed|replica_not_ready|slow_accepts|certificate_expiring|erasure_late|old_orders_away|backup_(lacks_base|failing)"})
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The health report finds {{ $labels.kind }} {{ $labels.subject }}"
          runbook: docs/runbook.md#findings
