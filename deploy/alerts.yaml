# Prometheus alert rules. Scrape each cluster as one job. The rules that use `up` expect the job name twofold.
groups:
  - name: twofold
    rules:
      - alert: TwofoldNodeDown
        expr: up{job="twofold"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/operations/alerts.md#twofoldnodedown
      - alert: TwofoldShardNotServing
        expr: min by (job) (twofold_shards_not_serving) > 0 or max by (job) (up{job="twofold"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "A shard has no leader, cannot commit, or lacks its database."
          runbook: docs/operations/alerts.md#twofoldshardnotserving
      - alert: TwofoldReplicaLost
        expr: min by (job) (twofold_replicas_unreachable) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Replicas are on an unreachable node."
          runbook: docs/operations/alerts.md#twofoldreplicalost
      - alert: TwofoldNodeSlow
        expr: twofold_node_slow == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The work of {{ $labels.instance }} waits much longer than that of its peers."
          runbook: docs/operations/alerts.md#twofoldnodeslow
      - alert: TwofoldShardUnsettled
        expr: min by (job) (twofold_shards_unsettled) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A replica has been behind or moving for 30 minutes."
          runbook: docs/operations/alerts.md#twofoldshardunsettled
      - alert: TwofoldDiskLow
        expr: twofold_disk_free_bytes / twofold_disk_total_bytes < 0.15
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Under 15% of the disk of {{ $labels.instance }} is free."
          runbook: docs/operations/alerts.md#twofolddisklow
      - alert: TwofoldShardFull
        expr: >-
          max by (job) (twofold_shards_full unless on (job, instance)
            twofold_shards_not_serving > on (job) group_left min by (job) (twofold_shards_not_serving)) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Full disks make a shard refuse new data."
          runbook: docs/operations/alerts.md#twofoldshardfull
      - alert: TwofoldArchiveBehind
        expr: max by (job) (twofold_archive_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The latest restore point is over 30 s old."
          runbook: docs/operations/alerts.md#twofoldarchivebehind
      - alert: TwofoldDatabaseBehind
        expr: max by (job) (twofold_database_flush_lag_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An external database lacks commits that are over 30 s old."
          runbook: docs/operations/alerts.md#twofolddatabasebehind
      - alert: TwofoldExpiryBehind
        expr: max by (job) (twofold_expiry_overdue_seconds) > 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Expired records are over an hour overdue."
          runbook: docs/operations/alerts.md#twofoldexpirybehind
      - alert: TwofoldSplitAdvised
        expr: max by (job) (twofold_shards_split_advised) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A shard is large or busy enough to be split."
          runbook: docs/operations/alerts.md#twofoldsplitadvised
      - alert: TwofoldUpgradeUnfinished
        expr: max by (job) (twofold_upgrade_unfinished) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "An upgrade has been unfinished for a day."
          runbook: docs/operations/alerts.md#twofoldupgradeunfinished
      - alert: TwofoldCertificateExpiring
        expr: twofold_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          runbook: docs/operations/alerts.md#twofoldcertificateexpiring
