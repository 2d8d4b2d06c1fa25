# For `promtool test rules`: each alert fires on its trouble, and none on a healthy cluster.
rule_files: [../../../packaging/monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="aheadfs", instance="a"}', values: 1x120}
      - {series: 'ahead_volume_exists{instance="a", volume="0"}', values: 1x120}
      - {series: 'ahead_standby_lag_seconds{instance="a"}', values: 1x120}
      - {series: 'ahead_certificate_end_seconds{instance="a", serial="7"}', values: 100000x120}
      - {series: 'ahead_certificate_end_seconds{instance="b", serial="7"}', values: 60000000x120}
      - {series: 'ahead_standby_lag_seconds{instance="b"}', values: 0+60x120}
      - {series: 'ahead_votes{instance="a"}', values: 1x50 0x3 1x66}
      - {series: 'ahead_volume_sequencer{instance="a", volume="0"}', values: 1x50 0x69}
      - {series: 'ahead_volume_sequencer{instance="b", volume="0"}', values: 0x50 1x69}
      - {series: 'ahead_volume_log_position{instance="a", volume="0"}', values: 100+100x120}
      - {series: 'ahead_volume_log_position{instance="b", volume="0"}', values: 90+100x120}
      - {series: 'ahead_volume_sequencer{instance="a", volume="2"}', values: 0x109 1 0 1 0 1 0 1 0 1 0 0}
      - {series: 'ahead_volume_asleep{instance="a", volume="2"}', values: 1x109 0 1 0 1 0 1 0 1 0 1 1}
      - {series: 'ahead_volume_full{instance="a", volume="0"}', values: 0x120}
      - {series: 'ahead_disk_sync_seconds{instance="a"}', values: 0.01x60 0.5x2 0.01x57}
      - {series: 'ahead_disk_free_bytes{instance="a"}', values: 1000000000000-1000x120}
      - {series: 'ahead_volume_used_bytes{instance="a", volume="0"}', values: 5000x120}
      - {series: 'ahead_volume_quota_bytes{instance="a", volume="0"}', values: 0x120}
      - {series: 'ahead_volume_users_near_quota{instance="a", volume="0"}', values: 0x120}
      - {series: 'ahead_volume_snapshot_overdue_seconds{instance="a", volume="0"}', values: 0x120}
      - {series: 'ahead_volume_sequencer_busy_seconds_total{instance="a", volume="0"}', values: 0+20x120}
      - {series: 'ahead_stage_seconds_bucket{instance="a", stage="whole", le="0.1"}', values: 0+1000x120}
      - {series: 'ahead_stage_seconds_bucket{instance="a", stage="whole", le="+Inf"}', values: 0+1001x120}
      - {series: 'ahead_batches_failed_total{instance="a"}', values: 0+100x120}
      - {series: 'ahead_batches_passed_total{instance="a"}', values: 0+10000x120}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[2h])', eval_time: 120m, exp_samples: []}
  - name: everything is wrong
    interval: 1m
    input_series:
      - {series: 'up{job="aheadfs", instance="c"}', values: 0x120}
      - {series: 'ahead_volume_lost{instance="a", volume="1"}', values: 1x120}
      - {series: 'ahead_standby_lag_seconds{instance="a"}', values: 0+60x120}
      - {series: 'ahead_certificate_end_seconds{instance="a", serial="7"}', values: 100000x120}
      - {series: 'ahead_votes{instance="a"}', values: 0x120}
      - {series: 'ahead_volume_sequencer{instance="a", volume="0"}', values: 0x120}
      - {series: 'ahead_volume_sequencer{instance="a", volume="1"}', values: 1x109 0 1 0 1 0 1 0 1 0 1 1}
      - {series: 'ahead_volume_log_position{instance="a", volume="0"}', values: 100+100x120}
      - {series: 'ahead_volume_log_position{instance="b", volume="0"}', values: 90x120}
      - {series: 'ahead_volume_full{instance="a", volume="0"}', values: 1x120}
      - {series: 'ahead_disk_sync_seconds{instance="a"}', values: 0.5x120}
      - {series: 'ahead_disk_free_bytes{instance="a"}', values: 13000000000-100000000x120}
      - {series: 'ahead_volume_used_bytes{instance="a", volume="0"}', values: 950x120}
      - {series: 'ahead_volume_quota_bytes{instance="a", volume="0"}', values: 1000x120}
      - {series: 'ahead_volume_users_near_quota{instance="a", volume="0"}', values: 2x120}
      - {series: 'ahead_volume_snapshot_overdue_seconds{instance="a", volume="0"}', values: 0+60x120}
      - {series: 'ahead_volume_sequencer_busy_seconds_total{instance="a", volume="0"}', values: 0+59x120}
      - {series: 'ahead_stage_seconds_bucket{instance="a", stage="whole", le="0.3"}', values: 0+100x120}
      - {series: 'ahead_stage_seconds_bucket{instance="a", stage="whole", le="+Inf"}', values: 0+200x120}
      - {series: 'ahead_batches_failed_total{instance="a"}', values: 0+5000x120}
      - {series: 'ahead_batches_passed_total{instance="a"}', values: 0+10000x120}
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 120m
        exp_samples:
          - {labels: '{alertname="AheadServerDown"}', value: 1}
          - {labels: '{alertname="AheadVolumeHasNoSequencer"}', value: 1}
          - {labels: '{alertname="AheadSequencerKeepsChanging"}', value: 1}
          - {labels: '{alertname="AheadServerIsBehind"}', value: 1}
          - {labels: '{alertname="AheadDiskIsSlow"}', value: 1}
          - {labels: '{alertname="AheadVolumeIsFull"}', value: 1}
          - {labels: '{alertname="AheadDiskIsFull"}', value: 1}
          - {labels: '{alertname="AheadDiskIsFilling"}', value: 1}
          - {labels: '{alertname="AheadVolumeIsNearItsQuota"}', value: 1}
          - {labels: '{alertname="AheadUsersAreNearTheirQuotas"}', value: 1}
          - {labels: '{alertname="AheadSnapshotIsOverdue"}', value: 1}
          - {labels: '{alertname="AheadSequencerIsSaturated"}', value: 1}
          - {labels: '{alertname="AheadAnswersAreSlow"}', value: 1}
          - {labels: '{alertname="AheadClientsAreFighting"}', value: 1}
          - {labels: '{alertname="AheadVolumeIsLost"}', value: 1}
          - {labels: '{alertname="AheadServerHasNoVote"}', value: 1}
          - {labels: '{alertname="AheadStandbyIsBehind"}', value: 1}
          - {labels: '{alertname="AheadCertificateEndsSoon"}', value: 1}
