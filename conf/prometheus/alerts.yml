# Each alert has a runbook in docs/guide/monitoring.md. A job is one cluster, and TidemarkNodeDown expects it to be named
# "tidemark". Alerts on a log drop the instance label. Only a log's leader reports the log and consumer
# series, so an alert on them keeps its state, through ALERTS, while the log has replicas but no scraped leader.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} does not answer
          runbook: docs/guide/monitoring.md#tidemarknodedown

      - alert: TidemarkLogHasNoLeader
        expr: max by (job, log) (tidemark_replica_leader_id) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Log {{ $labels.log }} has no leader and accepts no appends
          runbook: docs/guide/monitoring.md#tidemarkloghasnoleader

      - alert: TidemarkLogHasNoSpareVoter
        expr: |
          max by (job, log) (
            tidemark_log_healthy_voters < tidemark_log_voters
            and tidemark_log_healthy_voters <= floor(tidemark_log_voters / 2) + 1)
          or max by (job, log) (ALERTS{alertname="TidemarkLogHasNoSpareVoter"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Log {{ $labels.log }} stops if one more voter fails
          runbook: docs/guide/monitoring.md#tidemarkloghasnosparevoter

      - alert: TidemarkLogUnderReplicated
        expr: |
          max by (job, log) (tidemark_log_voters - tidemark_log_healthy_voters) > 0
          or max by (job, log) (ALERTS{alertname="TidemarkLogUnderReplicated"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Log {{ $labels.log }} has lacked a voter for 15 minutes
          runbook: docs/guide/monitoring.md#tidemarklogunderreplicated

      - alert: TidemarkAppendsRefused
        expr: |
          max by (job, log) (tidemark_log_refusing_appends) == 1
          or max by (job, log) (ALERTS{alertname="TidemarkAppendsRefused"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        labels: {severity: critical}
        annotations:
          summary: Log {{ $labels.log }} has used its budget and refuses appends
          runbook: docs/guide/monitoring.md#tidemarkappendsrefused

      - alert: TidemarkArchiveBehind
        expr: |
          max by (job, log) (tidemark_archive_failing) == 1
          or max by (job, log) (tidemark_archive_lag_seconds) > 900
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The archive of log {{ $labels.log }} fails or is behind
          runbook: docs/guide/monitoring.md#tidemarkarchivebehind

      - alert: TidemarkRefusalExpected
        expr: |
          min by (job, log) (tidemark_log_time_until_refusal_seconds) < 2 * 3600
          or max by (job, log) (ALERTS{alertname="TidemarkRefusalExpected"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Log {{ $labels.log }} will refuse appends within 2 hours
          runbook: docs/guide/monitoring.md#tidemarkrefusalexpected

      - alert: TidemarkEvictionExpected
        expr: |
          min by (job, log) (tidemark_log_time_until_eviction_seconds) < 3600
          or max by (job, log) (ALERTS{alertname="TidemarkEvictionExpected"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Log {{ $labels.log }} will evict a consumer within an hour
          runbook: docs/guide/monitoring.md#tidemarkevictionexpected

      - alert: TidemarkConsumerEvicted
        expr: |
          max by (job, log, consumer) (tidemark_consumer_evicted) == 1
          or max by (job, log, consumer) (ALERTS{alertname="TidemarkConsumerEvicted"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        labels: {severity: warning}
        annotations:
          summary: Consumer {{ $labels.consumer }} of log {{ $labels.log }} was evicted
          runbook: docs/guide/monitoring.md#tidemarkconsumerevicted

      - alert: TidemarkConsumerAwaitsResume
        expr: |
          max by (job, log, consumer) (tidemark_consumer_awaiting_resume) == 1
          or max by (job, log, consumer) (ALERTS{alertname="TidemarkConsumerAwaitsResume"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Consumer {{ $labels.consumer }} of log {{ $labels.log }} refuses Kafka commits until 'consumer resume'
          runbook: docs/guide/monitoring.md#tidemarkconsumerawaitsresume

      - alert: TidemarkKafkaProducerHeld
        expr: increase(tidemark_kafka_refusals_total{kind="non_idempotent"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} refuses a Kafka producer without idempotence
          runbook: docs/guide/monitoring.md#tidemarkkafkaproducerheld

      - alert: TidemarkConsumerLagging
        expr: |
          max by (job, log, consumer) (
            tidemark_consumer_lag_seconds > 3600 unless tidemark_consumer_evicted == 1)
          or max by (job, log, consumer) (ALERTS{alertname="TidemarkConsumerLagging"})
            and on (job, log) (tidemark_replica_term unless on (job, log) tidemark_log_voters)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Consumer {{ $labels.consumer }} is over an hour behind log {{ $labels.log }}
          runbook: docs/guide/monitoring.md#tidemarkconsumerlagging

      - alert: TidemarkSlowFlushes
        expr: histogram_quantile(0.99, rate(tidemark_flush_latency_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the flushes on {{ $labels.instance }} take more than 500 ms
          runbook: docs/guide/monitoring.md#tidemarkslowflushes

      - alert: TidemarkSlowCommits
        expr: histogram_quantile(0.99, rate(tidemark_commit_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the commits on {{ $labels.instance }} take more than 100 ms
          runbook: docs/guide/monitoring.md#tidemarkslowcommits

      - alert: TidemarkFrequentElections
        expr: max by (job, log) (changes(tidemark_replica_term[10m])) > 4
        labels: {severity: warning}
        annotations:
          summary: Log {{ $labels.log }} has had more than 4 elections in 10 minutes
          runbook: docs/guide/monitoring.md#tidemarkfrequentelections

      - alert: TidemarkRecoveryStalled
        expr: |
          max by (job, instance, log) (tidemark_replica_state{state="failed"})
          or max by (job, instance, log) (tidemark_replica_state{state=~"recovering|lost"})
            and on (job, instance, log) changes(tidemark_replica_durable_offset[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The replica of log {{ $labels.log }} on {{ $labels.instance }} is not recovering
          runbook: docs/guide/monitoring.md#tidemarkrecoverystalled

      - alert: TidemarkDiskAlmostFull
        expr: tidemark_disk_free_bytes / tidemark_disk_size_bytes < 0.02
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The file system of {{ $labels.instance }} has less than 2% free
          runbook: docs/guide/monitoring.md#tidemarkdiskalmostfull

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 14 days
          runbook: docs/guide/monitoring.md#tidemarkcertificateexpiring

      - alert: TidemarkProxyLagging
        expr: min by (job, proxy) (tidemark_proxy_lag_records) > 10000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The read proxy at {{ $labels.proxy }} is {{ $value }} records behind
          runbook: docs/guide/monitoring.md#tidemarkproxylagging

      - alert: TidemarkProxyMissing
        expr: max by (job, proxy) (tidemark_proxy_readers offset 15m) unless on (job, proxy) tidemark_proxy_readers
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: No node hears from the read proxy at {{ $labels.proxy }} any more
          runbook: docs/guide/monitoring.md#tidemarkproxymissing

      - alert: TidemarkReadersLimited
        expr: tidemark_reader_limit_bytes_per_second < +Inf
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Readers request more than {{ $labels.instance }} can send without delaying appends
          runbook: docs/guide/monitoring.md#tidemarkreaderslimited
