# Run with: promtool test rules alerts-test.yaml. Each series is healthy for 25 hours, and then faulty.
rule_files: [alerts.yaml]
evaluation_interval: 5m
tests:
  - interval: 5m
    input_series:
      - {series: 'up{job="twofold",instance="a"}', values: 1+0x300 0+0x300}
    alert_rule_test:
      - {alertname: TwofoldNodeDown, eval_time: 25h}
      - alertname: TwofoldNodeDown
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold, instance: a}
            exp_annotations: {summary: "a does not answer scrapes.", runbook: "docs/operations/alerts.md#twofoldnodedown"}
  - interval: 5m
    input_series:
      - {series: 'twofold_shards_not_serving{job="twofold",instance="a"}', values: 0+0x300 1+0x300}
    alert_rule_test:
      - {alertname: TwofoldShardNotServing, eval_time: 25h}
      - alertname: TwofoldShardNotServing
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: critical, job: twofold}
            exp_annotations: {summary: "A shard has no leader, cannot commit, or lacks its database.", runbook: "docs/operations/alerts.md#twofoldshardnotserving"}
  - interval: 5m
    input_series:
      - {series: 'up{job="twofold",instance="a"}', values: 1+0x100 0+0x500}
      - {series: 'up{job="twofold",instance="b"}', values: 1+0x300 0+0x300}
      - {series: 'twofold_shards_not_serving{job="twofold",instance="b"}', values: 0+0x300 stale}
    alert_rule_test:
      - {alertname: TwofoldShardNotServing, eval_time: 25h}
      - alertname: TwofoldShardNotServing
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: critical, job: twofold}
            exp_annotations: {summary: "A shard has no leader, cannot commit, or lacks its database.", runbook: "docs/operations/alerts.md#twofoldshardnotserving"}
  - interval: 5m
    input_series:
      - {series: 'twofold_replicas_unreachable{job="twofold",instance="a"}', values: 0+0x300 3+0x300}
    alert_rule_test:
      - {alertname: TwofoldReplicaLost, eval_time: 25h}
      - alertname: TwofoldReplicaLost
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold}
            exp_annotations: {summary: "Replicas are on an unreachable node.", runbook: "docs/operations/alerts.md#twofoldreplicalost"}
  - interval: 5m
    input_series:
      - {series: 'twofold_node_slow{job="twofold",instance="a"}', values: 0+0x300 1+0x300}
    alert_rule_test:
      - {alertname: TwofoldNodeSlow, eval_time: 25h}
      - alertname: TwofoldNodeSlow
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold, instance: a}
            exp_annotations: {summary: "The work of a waits much longer than that of its peers.", runbook: "docs/operations/alerts.md#twofoldnodeslow"}
  - interval: 5m
    input_series:
      - {series: 'twofold_shards_unsettled{job="twofold",instance="a"}', values: 0+0x300 1+0x300}
    alert_rule_test:
      - {alertname: TwofoldShardUnsettled, eval_time: 25h}
      - alertname: TwofoldShardUnsettled
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold}
            exp_annotations: {summary: "A replica has been behind or moving for 30 minutes.", runbook: "docs/operations/alerts.md#twofoldshardunsettled"}
  - interval: 5m
    input_series:
      - {series: 'twofold_disk_free_bytes{job="twofold",instance="a"}', values: 50+0x300 10+0x300}
      - {series: 'twofold_disk_total_bytes{job="twofold",instance="a"}', values: 100+0x601}
    alert_rule_test:
      - {alertname: TwofoldDiskLow, eval_time: 25h}
      - alertname: TwofoldDiskLow
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold, instance: a}
            exp_annotations: {summary: "Under 15% of the disk of a is free.", runbook: "docs/operations/alerts.md#twofolddisklow"}
  - interval: 5m
    input_series:
      - {series: 'twofold_shards_full{job="twofold",instance="a"}', values: 0+0x300 1+0x300}
    alert_rule_test:
      - {alertname: TwofoldShardFull, eval_time: 25h}
      - alertname: TwofoldShardFull
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: critical, job: twofold}
            exp_annotations: {summary: "Full disks make a shard refuse new data.", runbook: "docs/operations/alerts.md#twofoldshardfull"}
  # A full node that is isolated sees no writable replica, and no leader.
  - interval: 5m
    input_series:
      - {series: 'twofold_shards_full{job="twofold",instance="a"}', values: 1+0x600}
      - {series: 'twofold_shards_not_serving{job="twofold",instance="a"}', values: 9+0x300 1+0x300}
      - {series: 'twofold_shards_full{job="twofold",instance="b"}', values: 0+0x600}
      - {series: 'twofold_shards_not_serving{job="twofold",instance="b"}', values: 0+0x300 1+0x300}
    alert_rule_test:
      - {alertname: TwofoldShardFull, eval_time: 25h}
      - alertname: TwofoldShardFull
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: critical, job: twofold}
            exp_annotations: {summary: "Full disks make a shard refuse new data.", runbook: "docs/operations/alerts.md#twofoldshardfull"}
  - interval: 5m
    input_series:
      - {series: 'twofold_archive_lag_seconds{job="twofold",instance="a"}', values: 2+0x300 45+0x300}
    alert_rule_test:
      - {alertname: TwofoldArchiveBehind, eval_time: 25h}
      - alertname: TwofoldArchiveBehind
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: critical, job: twofold}
            exp_annotations: {summary: "The latest restore point is over 30 s old.", runbook: "docs/operations/alerts.md#twofoldarchivebehind"}
  - interval: 5m
    input_series:
      - {series: 'twofold_database_flush_lag_seconds{job="twofold",instance="a"}', values: 1+0x300 45+0x300}
    alert_rule_test:
      - {alertname: TwofoldDatabaseBehind, eval_time: 25h}
      - alertname: TwofoldDatabaseBehind
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold}
            exp_annotations: {summary: "An external database lacks commits that are over 30 s old.", runbook: "docs/operations/alerts.md#twofolddatabasebehind"}
  - interval: 5m
    input_series:
      - {series: 'twofold_expiry_overdue_seconds{job="twofold",instance="a"}', values: 0+0x300 4000+0x300}
    alert_rule_test:
      - {alertname: TwofoldExpiryBehind, eval_time: 25h}
      - alertname: TwofoldExpiryBehind
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold}
            exp_annotations: {summary: "Expired records are over an hour overdue.", runbook: "docs/operations/alerts.md#twofoldexpirybehind"}
  - interval: 5m
    input_series:
      - {series: 'twofold_shards_split_advised{job="twofold",instance="a"}', values: 0+0x300 1+0x300}
    alert_rule_test:
      - {alertname: TwofoldSplitAdvised, eval_time: 25h}
      - alertname: TwofoldSplitAdvised
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold}
            exp_annotations: {summary: "A shard is large or busy enough to be split.", runbook: "docs/operations/alerts.md#twofoldsplitadvised"}
  - interval: 5m
    input_series:
      - {series: 'twofold_upgrade_unfinished{job="twofold",instance="a"}', values: 0+0x300 1+0x300}
    alert_rule_test:
      - {alertname: TwofoldUpgradeUnfinished, eval_time: 25h}
      - alertname: TwofoldUpgradeUnfinished
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold}
            exp_annotations: {summary: "An upgrade has been unfinished for a day.", runbook: "docs/operations/alerts.md#twofoldupgradeunfinished"}
  - interval: 5m
    input_series:
      - {series: 'twofold_certificate_expiry_timestamp_seconds{job="twofold",instance="a"}', values: 10000000+0x300 1000000+0x300}
    alert_rule_test:
      - {alertname: TwofoldCertificateExpiring, eval_time: 25h}
      - alertname: TwofoldCertificateExpiring
        eval_time: 50h
        exp_alerts:
          - exp_labels: {severity: warning, job: twofold, instance: a}
            exp_annotations: {summary: "The certificate of a expires within 30 days.", runbook: "docs/operations/alerts.md#twofoldcertificateexpiring"}
