# For `promtool test rules`: every finding raises exactly one alert, and a healthy sale raises none.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy sale, in which a shard has changed its leader
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 1x80}
      - {series: 'larkspur_health_age_seconds{instance="a"}', values: 0.5x80}
      - {series: 'larkspur_health_judges_cluster{instance="a"}', values: 1x80}
      - {series: 'up{job="other", instance="b"}', values: 0x80}
      - {series: 'larkspur_health_finding{instance="a", kind="no_leader", level="critical"}', values: _x79 1 stale}
      - {series: 'larkspur_health_finding{instance="a", kind="shard_closed", level="critical"}', values: _x79 1 stale}
      - {series: 'larkspur_health_finding{instance="a", kind="order_waiting", level="critical"}', values: _x78 1 1 1}
      - {series: 'larkspur_health_finding{instance="a", kind="fence_awaited", level="critical"}', values: 1 1 stale}
      - {series: 'larkspur_health_finding{instance="a", kind="no_health_check", level="notice"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: every finding that has a rule of its own
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 1x80}
      - {series: 'larkspur_health_age_seconds{instance="a"}', values: 0.5x80}
      - {series: 'larkspur_health_judges_cluster{instance="a"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="provider_down", level="critical", subject="payment-r0", provider="payment"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="provider_failing", level="critical", subject="payment-r0 void", provider="payment"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="provider_throttles", level="warning", subject="warehouse", provider="warehouse"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="work_late", level="critical", subject="refund"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="order_waiting", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="backlog_filling", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="backlog_full", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="dead_letters", level="critical", subject="payment_unavailable"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="dead_letters", level="critical", subject="processing_error"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="dead_letters", level="critical", subject="provider_refused"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="refund_failed", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="replica_not_ready", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="no_leader", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="shard_silent", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="shard_closed", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="fence_lost", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="fence_awaited", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="orders_turned_away", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="slow_accepts", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="disk_filling", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="storage_full", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="certificate_expiring", level="warning", subject="node"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="certificate_expiring", level="critical", subject="provider"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="archive_failing", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="erasure_late", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="no_backup", level="notice"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="backup_behind", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="backup_lacks_base", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="backup_failing", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="old_orders_away", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="feed_behind", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="feed_partly_on", level="critical"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LarkspurProviderDown"}', value: 1}
          - {labels: '{alertname="LarkspurProviderFailing"}', value: 1}
          - {labels: '{alertname="LarkspurProviderThrottles"}', value: 1}
          - {labels: '{alertname="LarkspurSlowSettling"}', value: 1}
          - {labels: '{alertname="LarkspurOrderWaiting"}', value: 1}
          - {labels: '{alertname="LarkspurBacklogFilling"}', value: 1}
          - {labels: '{alertname="LarkspurStuckOrders"}', value: 1}
          - {labels: '{alertname="LarkspurPoison"}', value: 1}
          - {labels: '{alertname="LarkspurFollowUpRefused"}', value: 1}
          - {labels: '{alertname="LarkspurRefundFailed"}', value: 1}
          - {labels: '{alertname="LarkspurReplicaNotReady"}', value: 1}
          - {labels: '{alertname="LarkspurNoLeader"}', value: 1}
          - {labels: '{alertname="LarkspurShardClosed"}', value: 1}
          - {labels: '{alertname="LarkspurFenceLost"}', value: 1}
          - {labels: '{alertname="LarkspurFenceAwaited"}', value: 1}
          - {labels: '{alertname="LarkspurOrdersTurnedAway"}', value: 1}
          - {labels: '{alertname="LarkspurSlowAccepts"}', value: 1}
          - {labels: '{alertname="LarkspurDiskFilling"}', value: 1}
          - {labels: '{alertname="LarkspurStorageFull"}', value: 1}
          - {labels: '{alertname="LarkspurCertificateExpiring"}', value: 2}
          - {labels: '{alertname="LarkspurArchiveFailing"}', value: 1}
          - {labels: '{alertname="LarkspurPurgeLate"}', value: 1}
          - {labels: '{alertname="LarkspurNoBackup"}', value: 1}
          - {labels: '{alertname="LarkspurBackupBehind"}', value: 1}
          - {labels: '{alertname="LarkspurBackupLacksBase"}', value: 1}
          - {labels: '{alertname="LarkspurBackupFailing"}', value: 1}
          - {labels: '{alertname="LarkspurOldOrdersAway"}', value: 1}
          - {labels: '{alertname="LarkspurFeedBehind"}', value: 1}
          - {labels: '{alertname="LarkspurFeedPartlyOn"}', value: 1}

  - name: any other finding, also of a kind that these rules have never heard of
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 1x80}
      - {series: 'larkspur_health_age_seconds{instance="a"}', values: 0.5x80}
      - {series: 'larkspur_health_judges_cluster{instance="a"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="memory_filling", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="of_a_later_release", level="critical"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="node_stalls", level="warning"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="provider_failing", level="warning", subject="payment-r0 capture", provider="payment"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="work_late", level="warning", subject="replayed reserve"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LarkspurCritical"}', value: 2}
          - {labels: '{alertname="LarkspurWarning"}', value: 3}

  - name: a node that is down, one of release 0.5.0, one whose report is old, and no leader of the directory
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 0x80}
      - {series: 'up{job="larkspur", instance="b"}', values: 1x80}
      - {series: 'up{job="larkspur", instance="c"}', values: 1x80}
      - {series: 'larkspur_health_age_seconds{instance="c"}', values: 0+15x80}
      - {series: 'larkspur_health_judges_cluster{instance="c"}', values: 0x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LarkspurNodeDown"}', value: 1}
          - {labels: '{alertname="LarkspurNoHealthReport"}', value: 2}
          - {labels: '{alertname="LarkspurClusterNotJudged"}', value: 1}

  - name: a job under another name
    interval: 15s
    input_series:
      - {series: 'up{job="orders"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LarkspurNotScraped"}', value: 1}

  - name: every kind of dead letter pages at once
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 1x80}
      - {series: 'larkspur_health_age_seconds{instance="a"}', values: 0.5x80}
      - {series: 'larkspur_health_judges_cluster{instance="a"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="dead_letters", level="critical", subject="processing_error"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="dead_letters", level="critical", subject="provider_refused"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="dead_letters", level="critical", subject="hold_expired"}', values: 1x80}
      - {series: 'larkspur_health_finding{instance="a", kind="dead_letters", level="critical", subject="a_later_reason"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 15s
        exp_samples:
          - {labels: '{alertname="LarkspurPoison"}', value: 1}
          - {labels: '{alertname="LarkspurFollowUpRefused"}', value: 1}
          - {labels: '{alertname="LarkspurStuckOrders"}', value: 2}
