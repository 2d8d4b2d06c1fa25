# Prometheus's alerting rules for AheadFS: see monitoring.md. They expect the servers to be scraped
# under the job name "aheadfs".
groups:
  - name: aheadfs
    rules:
      - alert: AheadServerDown
        expr: up{job="aheadfs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: "`ahead cluster status` says how many more may fail."
      - alert: AheadVolumeHasNoSequencer
        expr: >
          (max by (volume) (ahead_volume_sequencer) == 0 unless min by (volume) (ahead_volume_asleep) == 1)
          or absent(ahead_volume_sequencer{volume="0"})
          or (max by (volume) (ahead_volume_exists) unless max by (volume) (ahead_volume_sequencer))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.volume }} has no sequencer, so all work in it waits."
          action: "Bring a majority of its group back. `ahead volume list` says which servers those are."
      - alert: AheadSequencerKeepsChanging
        expr: >
          sum by (volume) (changes(ahead_volume_sequencer[15m])) > 8
          unless max by (volume) (max_over_time(ahead_volume_asleep[15m])) == 1
        labels: {severity: warning}
        annotations:
          summary: "The sequencer of volume {{ $labels.volume }} keeps changing, and each change stalls its users."
          action: "Look for `slow` in the servers' logs, and at the network between them."
      - alert: AheadServerIsBehind
        # It has yet to apply what some other server had applied five minutes ago.
        expr: ahead_volume_log_position < on (volume) group_left max by (volume) (ahead_volume_log_position offset 5m)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over five minutes behind in volume {{ $labels.volume }}."
          action: "It may be copying a store. If not, look at its disk and its log."
      - alert: AheadDiskIsSlow
        expr: ahead_disk_sync_seconds > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes over 100 ms to sync."
          action: "Saves go at its pace once another server is down. Replace it before you stop any."
      - alert: AheadVolumeIsFull
        expr: max by (volume) (ahead_volume_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Writes to volume {{ $labels.volume }} get ENOSPC."
          action: "`ahead volume list` says which volumes hold or reserve its group's disks."
      - alert: AheadDiskIsFull
        expr: ahead_disk_free_bytes < 2 * 1024 ^ 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 2 GiB free. At 1 GiB writes fail."
          action: "Delete files or snapshots, or move a volume. `ahead snapshot list` says what each would free."
      - alert: AheadDiskIsFilling
        expr: predict_linear(ahead_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At this rate, the disk of {{ $labels.instance }} is full within a day."
          action: "`ahead quota list` says whose files they are."
      - alert: AheadVolumeIsNearItsQuota
        expr: max by (volume) (ahead_volume_used_bytes) > 0.9 * (max by (volume) (ahead_volume_quota_bytes) > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.volume }} has used over 90% of its quota."
          action: "`ahead quota list` says whose files they are, and `ahead quota set` raises the limit."
      - alert: AheadUsersAreNearTheirQuotas
        expr: max by (volume) (ahead_volume_users_near_quota) > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "Users of volume {{ $labels.volume }} have used over 90% of their quotas."
          action: "`ahead quota list` says who."
      - alert: AheadSnapshotIsOverdue
        expr: min by (volume) (ahead_volume_snapshot_overdue_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A schedule of volume {{ $labels.volume }} has not taken its snapshot."
          action: "The sequencer's log says why. The volume may have as many as it can hold."
      - alert: AheadSequencerIsSaturated
        expr: rate(ahead_volume_sequencer_busy_seconds_total[5m]) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The sequencer of volume {{ $labels.volume }} has no time to spare."
          action: "It is one thread. `ahead cluster top` says who keeps it busy."
      - alert: AheadAnswersAreSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(ahead_stage_seconds_bucket{stage="whole"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} adds over 250 ms to the slowest 1% of round trips."
          action: "The dashboard's stages say where the time goes."
      - alert: AheadClientsAreFighting
        expr: >
          sum(rate(ahead_batches_failed_total[10m])) > 1
          and sum(rate(ahead_batches_failed_total[10m])) > 0.25 * sum(rate(ahead_batches_passed_total[10m]))
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "Over a fifth of all batches fail, so many jobs are being rolled back."
          action: "`ahead run --explain` on a slow job names the files."
      - alert: AheadVolumeIsLost
        expr: max by (volume) (ahead_volume_lost) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Volume {{ $labels.volume }} has an empty store, so all work in it fails."
          action: "Put its disk back, or run `ahead restore --volume`."
      - alert: AheadServerHasNoVote
        expr: ahead_votes == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is up, but does not count towards its group's majority."
          action: "`ahead cluster status` says what it waits for."
      - alert: AheadStandbyIsBehind
        expr: min(ahead_standby_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The standby is over a minute behind, so the loss of the main site would lose that much."
          action: "`ahead standby status` says what it waits for."
      - alert: AheadCertificateEndsSoon
        expr: max by (serial) (ahead_certificate_end_seconds) - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Certificate {{ $labels.serial }} is in use, and ends within 30 days."
          action: "`ahead user list` says whose it is. Issue another, or see why its daemon does not renew it."
