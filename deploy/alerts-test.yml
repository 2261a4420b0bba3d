# For `promtool test rules`: every alert fires on its trouble, and none on a healthy sale.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy sale, in which a shard has changed its leader
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 1x80}
      - {series: 'up{job="other", instance="b"}', values: 0x80}
      - {series: 'larkspur_gate_operations_down{provider="payment"}', values: 0x80}
      - {series: 'larkspur_gate_calls_per_second{provider="payment"}', values: Inf+0x80}
      - {series: larkspur_orders_accepted_total, values: 0+15000x80}
      - {series: 'larkspur_backlog_orders{instance="a", shard="0", state="moving"}', values: 2000x80}
      - {series: 'larkspur_backlog_limit{instance="a", shard="0"}', values: 200000x80}
      - {series: 'larkspur_backlog_limit{instance="c", shard="0"}', values: 0x80}
      # A busy shard that has borrowed from the others.
      - {series: 'larkspur_backlog_orders{instance="c", shard="1", state="moving"}', values: 1500x80}
      - {series: 'larkspur_backlog_limit{instance="c", shard="1"}', values: 1000x80}
      - {series: 'larkspur_feed_on{instance="c", shard="1"}', values: 1x80}
      - {series: 'larkspur_dead_letters{reason="payment_unavailable"}', values: 0x80}
      - {series: larkspur_replicas_leaderless, values: 0x78 1 0}
      - {series: 'larkspur_oldest_pending_seconds{shard="0"}', values: 2x78 20 2}
      - {series: larkspur_groups_closed, values: 0x78 1 0}
      - {series: larkspur_fences_awaited, values: 8 8 0x78}
      - {series: larkspur_fences_lost, values: 0x80}
      - {series: larkspur_backup_on, values: 1x80}
      - {series: larkspur_backup_groups_without_base, values: 8 8 0x78}
      - {series: larkspur_backup_lag_seconds, values: 1x77 40 55 1}
      - {series: larkspur_backup_failing, values: 0x80}
      - {series: larkspur_purge_age_ratio, values: 0.7x80}
      - {series: 'larkspur_feed_on{instance="a", shard="0"}', values: 1x80}
      - {series: 'larkspur_feed_on{instance="c", shard="0"}', values: 0x80}
      - {series: 'larkspur_feed_lag_seconds{instance="a", shard="0"}', values: 0.2x78 20 0.2}
      - {series: 'larkspur_http_requests_seconds_count{method="POST", route="/v1/customers/{customer}/orders", status="202"}', values: 0+15000x80}
      - {series: 'larkspur_http_requests_seconds_count{method="POST", route="/v1/customers/{customer}/orders", status="503"}', values: 0+10x80}
      - {series: 'larkspur_http_requests_seconds_bucket{method="POST", route="/v1/customers/{customer}/orders", status="202", le="0.05"}', values: 0+14950x80}
      - {series: 'larkspur_http_requests_seconds_bucket{method="POST", route="/v1/customers/{customer}/orders", status="202", le="+Inf"}', values: 0+15000x80}
      - {series: larkspur_certificate_expiry_timestamp_seconds, values: 71280000x80}
      - {series: 'disk_free_bytes{job="larkspur"}', values: 60x80}
      - {series: 'disk_total_bytes{job="larkspur"}', values: 100x80}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[20m])
        eval_time: 20m
        exp_samples: []

  - name: everything at once
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 0x80}
      - {series: 'larkspur_gate_operations_down{provider="payment"}', values: 1x80}
      - {series: 'larkspur_gate_calls_per_second{provider="warehouse"}', values: 300x80}
      - {series: larkspur_orders_accepted_total, values: 0+15000x80}
      - {series: 'larkspur_backlog_orders{shard="0", state="moving"}', values: 150000x80}
      - {series: 'larkspur_backlog_limit{shard="0"}', values: 200000x80}
      - {series: 'larkspur_dead_letters{reason="payment_unavailable"}', values: 7x80}
      - {series: 'larkspur_dead_letters{reason="processing_error"}', values: 1x80}
      - {series: 'larkspur_dead_letters{reason="provider_refused"}', values: 1x80}
      - {series: larkspur_replicas_unready, values: 3x80}
      - {series: larkspur_replicas_leaderless, values: 3x80}
      - {series: larkspur_groups_closed, values: 3x80}
      - {series: larkspur_fences_awaited, values: 3x80}
      - {series: larkspur_fences_lost, values: 3x80}
      - {series: larkspur_backup_on, values: 0x80}
      - {series: larkspur_backup_groups_without_base, values: 8x80}
      - {series: larkspur_backup_lag_seconds, values: 0+15x80}
      - {series: larkspur_backup_failing, values: 1x80}
      - {series: larkspur_purge_age_ratio, values: 1.1x80}
      - {series: 'larkspur_http_requests_seconds_count{method="POST", route="/v1/customers/{customer}/orders", status="202"}', values: 0+15000x80}
      - {series: 'larkspur_http_requests_seconds_count{method="POST", route="/v1/customers/{customer}/orders", status="503"}', values: 0+500x80}
      - {series: 'larkspur_http_requests_seconds_bucket{method="POST", route="/v1/customers/{customer}/orders", status="202", le="0.05"}', values: 0+10000x80}
      - {series: 'larkspur_http_requests_seconds_bucket{method="POST", route="/v1/customers/{customer}/orders", status="202", le="0.1"}', values: 0+15000x80}
      - {series: 'larkspur_http_requests_seconds_bucket{method="POST", route="/v1/customers/{customer}/orders", status="202", le="+Inf"}', values: 0+15000x80}
      - {series: larkspur_certificate_expiry_timestamp_seconds, values: 86400x80}
      - {series: 'larkspur_archive_failures_total{of="write"}', values: 0+7x80}
      - {series: 'larkspur_backlog_limit{shard="1"}', values: 1x80}
      - {series: 'larkspur_feed_on{shard="0"}', values: 1x80}
      - {series: 'larkspur_feed_on{shard="1"}', values: 0x80}
      - {series: 'larkspur_feed_lag_seconds{shard="0"}', values: 0+15x80}
      - {series: 'disk_free_bytes{job="larkspur"}', values: 20x80}
      - {series: 'disk_total_bytes{job="larkspur"}', values: 100x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LarkspurProviderDown"}', value: 1}
          - {labels: '{alertname="LarkspurProviderThrottles"}', value: 1}
          - {labels: '{alertname="LarkspurSlowSettling"}', value: 1}
          - {labels: '{alertname="LarkspurBacklogFilling"}', value: 1}
          - {labels: '{alertname="LarkspurStuckOrders"}', value: 1}
          - {labels: '{alertname="LarkspurPoison"}', value: 1}
          - {labels: '{alertname="LarkspurFollowUpRefused"}', value: 1}
          - {labels: '{alertname="LarkspurNodeDown"}', value: 1}
          - {labels: '{alertname="LarkspurReplicaNotReady"}', value: 1}
          - {labels: '{alertname="LarkspurNoLeader"}', value: 1}
          - {labels: '{alertname="LarkspurShardClosed"}', value: 1}
          - {labels: '{alertname="LarkspurFenceLost"}', value: 1}
          - {labels: '{alertname="LarkspurOrdersTurnedAway"}', value: 1}
          - {labels: '{alertname="LarkspurSlowAccepts"}', value: 1}
          - {labels: '{alertname="LarkspurDiskFilling"}', value: 1}
          - {labels: '{alertname="LarkspurCertificateExpiring"}', value: 1}
          - {labels: '{alertname="LarkspurArchiveFailing"}', value: 1}
          - {labels: '{alertname="LarkspurPurgeLate"}', value: 1}
          - {labels: '{alertname="LarkspurNoBackup"}', value: 1}
          - {labels: '{alertname="LarkspurBackupBehind"}', value: 1}
          - {labels: '{alertname="LarkspurBackupLacksBase"}', value: 1}
          - {labels: '{alertname="LarkspurBackupFailing"}', value: 1}
          - {labels: '{alertname="LarkspurFeedBehind"}', value: 1}
          - {labels: '{alertname="LarkspurFeedPartlyOn"}', value: 1}

  - name: a quiet shop, whose troubles are too small to show in rates
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur", instance="a"}', values: 1x80}
      - {series: 'larkspur_gate_operations_down{provider="payment"}', values: 0x80}
      - {series: 'larkspur_gate_recent_calls{provider="payment"}', values: 3x80}
      - {series: 'larkspur_gate_recent_failures{provider="payment"}', values: 3x80}
      - {series: 'larkspur_gate_recent_calls{provider="warehouse"}', values: 0x80}
      - {series: 'larkspur_gate_recent_failures{provider="warehouse"}', values: 0x80}
      - {series: 'larkspur_dead_letters{reason="hold_expired"}', values: 1x80}
      - {series: 'larkspur_storage_full{shard="0"}', values: 1x80}
      - {series: 'larkspur_oldest_pending_seconds{shard="0"}', values: 22x80}
      - {series: larkspur_fences_awaited, values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LarkspurProviderFailing"}', value: 1}
          - {labels: '{alertname="LarkspurStuckOrders"}', value: 1}
          - {labels: '{alertname="LarkspurStorageFull"}', value: 1}
          - {labels: '{alertname="LarkspurOrderWaiting"}', value: 1}
          - {labels: '{alertname="LarkspurFenceAwaited"}', value: 1}

  - name: a job under another name
    interval: 15s
    input_series:
      - {series: 'up{job="orders"}', values: 1x80}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LarkspurNotScraped"}', value: 1}

  - name: every kind of dead letter pages
    interval: 15s
    input_series:
      - {series: 'up{job="larkspur"}', values: 1x80}
      - {series: 'larkspur_dead_letters{reason="processing_error"}', values: 1x80}
      - {series: 'larkspur_dead_letters{reason="provider_refused"}', values: 1x80}
      - {series: 'larkspur_dead_letters{reason="payment_unavailable"}', values: 1x80}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", severity="page"})
        eval_time: 1m
        exp_samples:
          - {labels: '{}', value: 3}
