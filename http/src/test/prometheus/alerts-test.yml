# Each alert is silent just before its condition has lasted, then fires for the failing series and for no other.
rule_files:
  - ../../../../conf/prometheus/alerts.yml
evaluation_interval: 30s

tests:
  - name: TidemarkNodeDown
    interval: 1m
    input_series:
      - series: up{job="tidemark",instance="a"}
        values: 1 0x9
      - series: up{job="tidemark",instance="b"}
        values: 1 0 1x8
    alert_rule_test:
      - {alertname: TidemarkNodeDown, eval_time: 2m, exp_alerts: []}
      - alertname: TidemarkNodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, instance: a}
            exp_annotations:
              summary: Node a does not answer
              runbook: docs/guide/monitoring.md#tidemarknodedown

  - name: TidemarkLogHasNoLeader
    interval: 1m
    input_series:
      - series: tidemark_replica_leader_id{job="tidemark",log="orders",instance="a"}
        values: 1 0x9
      - series: tidemark_replica_leader_id{job="tidemark",log="orders",instance="b"}
        values: 1 0x9
      - series: tidemark_replica_leader_id{job="tidemark",log="audit",instance="a"}
        values: 0x9
      - series: tidemark_replica_leader_id{job="tidemark",log="audit",instance="b"}
        values: 2x9
    alert_rule_test:
      - {alertname: TidemarkLogHasNoLeader, eval_time: 1m, exp_alerts: []}
      - alertname: TidemarkLogHasNoLeader
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: critical, log: orders}
            exp_annotations:
              summary: Log orders has no leader and accepts no appends
              runbook: docs/guide/monitoring.md#tidemarkloghasnoleader

  - name: TidemarkLogHasNoSpareVoter
    interval: 1m
    input_series:
      - series: tidemark_log_voters{job="tidemark",log="orders"}
        values: 5x9
      - series: tidemark_log_voters{job="tidemark",log="audit"}
        values: 5x9
      - series: tidemark_log_voters{job="tidemark",log="single"}
        values: 1x9
      - series: tidemark_log_healthy_voters{job="tidemark",log="orders"}
        values: 5 3x9
      - series: tidemark_log_healthy_voters{job="tidemark",log="audit"}
        values: 4x9
      - series: tidemark_log_healthy_voters{job="tidemark",log="single"}
        values: 1x9
    alert_rule_test:
      - {alertname: TidemarkLogHasNoSpareVoter, eval_time: 1m, exp_alerts: []}
      - alertname: TidemarkLogHasNoSpareVoter
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: critical, log: orders}
            exp_annotations:
              summary: Log orders stops if one more voter fails
              runbook: docs/guide/monitoring.md#tidemarkloghasnosparevoter

  - name: TidemarkLogUnderReplicated
    interval: 1m
    input_series:
      - series: tidemark_log_voters{job="tidemark",log="orders"}
        values: 5x20
      - series: tidemark_log_voters{job="tidemark",log="audit"}
        values: 5x20
      - series: tidemark_log_healthy_voters{job="tidemark",log="orders"}
        values: 4x20
      - series: tidemark_log_healthy_voters{job="tidemark",log="audit"}
        values: 4x10 5x10
    alert_rule_test:
      - {alertname: TidemarkLogUnderReplicated, eval_time: 14m, exp_alerts: []}
      - alertname: TidemarkLogUnderReplicated
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders}
            exp_annotations:
              summary: Log orders has lacked a voter for 15 minutes
              runbook: docs/guide/monitoring.md#tidemarklogunderreplicated

  - name: TidemarkAppendsRefused
    interval: 1m
    input_series:
      - series: tidemark_log_refusing_appends{job="tidemark",log="orders"}
        values: 0 0 1
      - series: tidemark_log_refusing_appends{job="tidemark",log="audit"}
        values: 0x2
    alert_rule_test:
      - {alertname: TidemarkAppendsRefused, eval_time: 1m, exp_alerts: []}
      - alertname: TidemarkAppendsRefused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: critical, log: orders}
            exp_annotations:
              summary: Log orders has used its budget and refuses appends
              runbook: docs/guide/monitoring.md#tidemarkappendsrefused

  - name: TidemarkArchiveBehind
    interval: 1m
    input_series:
      - series: tidemark_archive_failing{job="tidemark",log="orders"}
        values: 1x3
      - series: tidemark_archive_lag_seconds{job="tidemark",log="audit"}
        values: 10x3
    alert_rule_test:
      - {alertname: TidemarkArchiveBehind, eval_time: 1m, exp_alerts: []}
      - alertname: TidemarkArchiveBehind
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders}
            exp_annotations:
              summary: The archive of log orders fails or is behind
              runbook: docs/guide/monitoring.md#tidemarkarchivebehind

  - name: TidemarkRefusalExpected
    interval: 1m
    input_series:
      - series: tidemark_log_time_until_refusal_seconds{job="tidemark",log="orders"}
        values: 7300-60x9
      - series: tidemark_log_time_until_refusal_seconds{job="tidemark",log="audit"}
        values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf
    alert_rule_test:
      - {alertname: TidemarkRefusalExpected, eval_time: 6m, exp_alerts: []}
      - alertname: TidemarkRefusalExpected
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders}
            exp_annotations:
              summary: Log orders will refuse appends within 2 hours
              runbook: docs/guide/monitoring.md#tidemarkrefusalexpected

  - name: TidemarkEvictionExpected
    interval: 1m
    input_series:
      - series: tidemark_log_time_until_eviction_seconds{job="tidemark",log="orders"}
        values: 3700-60x9
      - series: tidemark_log_time_until_eviction_seconds{job="tidemark",log="audit"}
        values: 9000x9
    alert_rule_test:
      - {alertname: TidemarkEvictionExpected, eval_time: 6m, exp_alerts: []}
      - alertname: TidemarkEvictionExpected
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders}
            exp_annotations:
              summary: Log orders will evict a consumer within an hour
              runbook: docs/guide/monitoring.md#tidemarkevictionexpected

  - name: TidemarkConsumerEvicted
    interval: 1m
    input_series:
      - series: tidemark_consumer_evicted{job="tidemark",log="orders",consumer="search"}
        values: 0 0 1
      - series: tidemark_consumer_evicted{job="tidemark",log="orders",consumer="export"}
        values: 0x2
    alert_rule_test:
      - {alertname: TidemarkConsumerEvicted, eval_time: 1m, exp_alerts: []}
      - alertname: TidemarkConsumerEvicted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders, consumer: search}
            exp_annotations:
              summary: Consumer search of log orders was evicted
              runbook: docs/guide/monitoring.md#tidemarkconsumerevicted

  - name: TidemarkConsumerAwaitsResume
    interval: 1m
    input_series:
      - series: tidemark_consumer_awaiting_resume{job="tidemark",log="orders",consumer="search"}
        values: 1x6 0
    alert_rule_test:
      - {alertname: TidemarkConsumerAwaitsResume, eval_time: 4m, exp_alerts: []}
      - alertname: TidemarkConsumerAwaitsResume
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders, consumer: search}
            exp_annotations:
              summary: Consumer search of log orders refuses Kafka commits until 'consumer resume'
              runbook: docs/guide/monitoring.md#tidemarkconsumerawaitsresume
      - {alertname: TidemarkConsumerAwaitsResume, eval_time: 7m, exp_alerts: []}

  - name: TidemarkKafkaProducerHeld
    interval: 1m
    input_series:
      - series: tidemark_kafka_refusals_total{job="tidemark",instance="node-1",kind="non_idempotent"}
        values: 0 0 60 120x10
      - series: tidemark_kafka_refusals_total{job="tidemark",instance="node-2",kind="fetch"}
        values: 0+60x13
    alert_rule_test:
      - {alertname: TidemarkKafkaProducerHeld, eval_time: 1m, exp_alerts: []}
      - alertname: TidemarkKafkaProducerHeld
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, instance: node-1, kind: non_idempotent}
            exp_annotations:
              summary: Node node-1 refuses a Kafka producer without idempotence
              runbook: docs/guide/monitoring.md#tidemarkkafkaproducerheld
      - {alertname: TidemarkKafkaProducerHeld, eval_time: 10m, exp_alerts: []}

  - name: TidemarkConsumerLagging
    interval: 1m
    input_series:
      - series: tidemark_consumer_lag_seconds{job="tidemark",log="orders",consumer="search"}
        values: 3550+60x15
      - series: tidemark_consumer_lag_seconds{job="tidemark",log="orders",consumer="export"}
        values: 9000x15
      - series: tidemark_consumer_evicted{job="tidemark",log="orders",consumer="export"}
        values: 1x15
    alert_rule_test:
      - {alertname: TidemarkConsumerLagging, eval_time: 10m, exp_alerts: []}
      - alertname: TidemarkConsumerLagging
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders, consumer: search}
            exp_annotations:
              summary: Consumer search is over an hour behind log orders
              runbook: docs/guide/monitoring.md#tidemarkconsumerlagging

  - name: TidemarkSlowFlushes
    interval: 1m
    input_series:
      - series: tidemark_flush_latency_seconds_bucket{job="tidemark",instance="a",le="0.004096"}
        values: 0+90x30
      - series: tidemark_flush_latency_seconds_bucket{job="tidemark",instance="a",le="1.048576"}
        values: 0+100x30
      - series: tidemark_flush_latency_seconds_bucket{job="tidemark",instance="a",le="+Inf"}
        values: 0+100x30
      - series: tidemark_flush_latency_seconds_bucket{job="tidemark",instance="b",le="0.004096"}
        values: 0+1000x30
      - series: tidemark_flush_latency_seconds_bucket{job="tidemark",instance="b",le="1.048576"}
        values: 0+1001x30
      - series: tidemark_flush_latency_seconds_bucket{job="tidemark",instance="b",le="+Inf"}
        values: 0+1001x30
    alert_rule_test:
      - {alertname: TidemarkSlowFlushes, eval_time: 9m, exp_alerts: []}
      - alertname: TidemarkSlowFlushes
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, instance: a}
            exp_annotations:
              summary: Over 1% of the flushes on a take more than 500 ms
              runbook: docs/guide/monitoring.md#tidemarkslowflushes

  - name: TidemarkSlowCommits
    interval: 1m
    input_series:
      - series: tidemark_commit_latency_seconds_bucket{job="tidemark",instance="a",le="0.004096"}
        values: 0+90x30
      - series: tidemark_commit_latency_seconds_bucket{job="tidemark",instance="a",le="0.262144"}
        values: 0+100x30
      - series: tidemark_commit_latency_seconds_bucket{job="tidemark",instance="a",le="+Inf"}
        values: 0+100x30
      - series: tidemark_commit_latency_seconds_bucket{job="tidemark",instance="b",le="0.004096"}
        values: 0+1000x30
      - series: tidemark_commit_latency_seconds_bucket{job="tidemark",instance="b",le="0.262144"}
        values: 0+1001x30
      - series: tidemark_commit_latency_seconds_bucket{job="tidemark",instance="b",le="+Inf"}
        values: 0+1001x30
    alert_rule_test:
      - {alertname: TidemarkSlowCommits, eval_time: 9m, exp_alerts: []}
      - alertname: TidemarkSlowCommits
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, instance: a}
            exp_annotations:
              summary: Over 1% of the commits on a take more than 100 ms
              runbook: docs/guide/monitoring.md#tidemarkslowcommits

  - name: TidemarkFrequentElections
    interval: 1m
    input_series:
      - series: tidemark_replica_term{job="tidemark",log="orders"}
        values: 1+1x9
      - series: tidemark_replica_term{job="tidemark",log="audit"}
        values: 1 1 2 2 2 3 3 3 3 3
    alert_rule_test:
      - {alertname: TidemarkFrequentElections, eval_time: 4m, exp_alerts: []}
      - alertname: TidemarkFrequentElections
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders}
            exp_annotations:
              summary: Log orders has had more than 4 elections in 10 minutes
              runbook: docs/guide/monitoring.md#tidemarkfrequentelections

  - name: TidemarkRecoveryStalled
    interval: 1m
    input_series:
      - series: tidemark_replica_state{job="tidemark",instance="a",log="orders",state="lost"}
        values: 1x20
      - series: tidemark_replica_durable_offset{job="tidemark",instance="a",log="orders"}
        values: 70x20
      - series: tidemark_replica_state{job="tidemark",instance="a",log="audit",state="recovering"}
        values: 1x20
      - series: tidemark_replica_durable_offset{job="tidemark",instance="a",log="audit"}
        values: 0+900x20
      - series: tidemark_replica_state{job="tidemark",instance="a",log="idle",state="active"}
        values: 1x20
      - series: tidemark_replica_durable_offset{job="tidemark",instance="a",log="idle"}
        values: 70x20
    alert_rule_test:
      - {alertname: TidemarkRecoveryStalled, eval_time: 9m, exp_alerts: []}
      - alertname: TidemarkRecoveryStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, instance: a, log: orders}
            exp_annotations:
              summary: The replica of log orders on a is not recovering
              runbook: docs/guide/monitoring.md#tidemarkrecoverystalled

  - name: TidemarkDiskAlmostFull
    interval: 1m
    input_series:
      - series: tidemark_disk_size_bytes{job="tidemark",instance="a"}
        values: 1000x9
      - series: tidemark_disk_size_bytes{job="tidemark",instance="b"}
        values: 1000x9
      - series: tidemark_disk_free_bytes{job="tidemark",instance="a"}
        values: 25-2x9
      - series: tidemark_disk_free_bytes{job="tidemark",instance="b"}
        values: 50x9
    alert_rule_test:
      - {alertname: TidemarkDiskAlmostFull, eval_time: 7m, exp_alerts: []}
      - alertname: TidemarkDiskAlmostFull
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: critical, instance: a}
            exp_annotations:
              summary: The file system of a has less than 2% free
              runbook: docs/guide/monitoring.md#tidemarkdiskalmostfull

  - name: TidemarkCertificateExpiring
    interval: 1m
    input_series:
      - series: tidemark_certificate_expiry_timestamp_seconds{job="tidemark",instance="a"}
        values: 1209750x9
      - series: tidemark_certificate_expiry_timestamp_seconds{job="tidemark",instance="b"}
        values: Inf Inf Inf Inf
    alert_rule_test:
      - {alertname: TidemarkCertificateExpiring, eval_time: 2m, exp_alerts: []}
      - alertname: TidemarkCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, instance: a}
            exp_annotations:
              summary: The certificate of a expires within 14 days
              runbook: docs/guide/monitoring.md#tidemarkcertificateexpiring

  - name: An alert on a log survives a change of its leader, and ends with the log
    interval: 30s
    input_series:
      - series: tidemark_replica_term{job="tidemark",log="orders",instance="b"}
        values: 1x40 stale
      - series: tidemark_log_voters{job="tidemark",log="orders",instance="a"}
        values: 5x9 stale
      - series: tidemark_log_healthy_voters{job="tidemark",log="orders",instance="a"}
        values: 4x9 stale
      - series: tidemark_log_voters{job="tidemark",log="orders",instance="b"}
        values: _x12 5x28 stale
      - series: tidemark_log_healthy_voters{job="tidemark",log="orders",instance="b"}
        values: _x12 4x28 stale
    alert_rule_test:
      - alertname: TidemarkLogUnderReplicated
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, log: orders}
            exp_annotations:
              summary: Log orders has lacked a voter for 15 minutes
              runbook: docs/guide/monitoring.md#tidemarklogunderreplicated
      - {alertname: TidemarkLogUnderReplicated, eval_time: 22m, exp_alerts: []}

  - name: TidemarkRecoveryStalled fires for a replica that keeps reopening on a full disk
    interval: 2m
    input_series:
      - series: tidemark_replica_state{job="tidemark",instance="a",log="orders",state="failed"}
        values: 1x7
      - series: tidemark_replica_durable_offset{job="tidemark",instance="a",log="orders"}
        values: 70 0 70 0 70 0 70 0
    alert_rule_test:
      - alertname: TidemarkRecoveryStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: tidemark, severity: warning, instance: a, log: orders}
            exp_annotations:
              summary: The replica of log orders on a is not recovering
              runbook: docs/guide/monitoring.md#tidemarkrecoverystalled
