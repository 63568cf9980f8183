# Sample Prometheus alert rules. Every writer and indexer reports the whole cluster, so rules sum only
# over the series of requests, which are each node's own.
groups:
  - name: shardlog
    rules:
      - alert: ShardlogDoesNotAnswer
        expr: absent(shardlog_health)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No writer or indexer can be scraped."}
      - alert: ShardlogShardsUnwritable
        expr: min(shardlog_shards_unwritable) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards take no writes. 'shardlog status' says what they wait for."}
      - alert: ShardlogShardsUnsearchable
        expr: min(shardlog_shards_unsearchable) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards answer no queries, so searches fail."}
      - alert: ShardlogMetadataUnreachable
        expr: max(shardlog_metadata_reachable) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The metadata store has no majority. Takeovers, switches and refreshes wait."}
      - alert: ShardlogWritesRefused
        expr: max by (backend) (shardlog_backend_refused) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Writes to {{ $labels.backend }} are being refused."}
      - alert: ShardlogWritesSlow
        expr: max by (backend) (shardlog_backend_p99_seconds) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The p99 wait on {{ $labels.backend }} is {{ $value }} s. Writes are refused at 1.8 s."}
      - alert: ShardlogSearchesSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(shardlog_http_request_seconds_bucket{route=~".*/_(m?search|count)"}[5m]))) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The p99 of searches is {{ $value }} s. See the console, and 'slow' in the nodes' logs."}
      - alert: ShardlogSearchesFail
        expr: >
          sum(rate(shardlog_http_request_seconds_count{route=~".*/_(m?search|count)", status=~"429|5.."}[2m]))
          / sum(rate(shardlog_http_request_seconds_count{route=~".*/_(m?search|count)"}[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of searches fail. See 'refused' in the nodes' logs."}
      - alert: ShardlogSearchesStale
        expr: max by (node) (shardlog_node_lag_millis) > 10e3
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is over 10 s behind the log."}
      - alert: ShardlogShardsFellBack
        expr: max(shardlog_shards_fallen_back) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} shards have left a backend that does not answer."}
      - alert: ShardlogSwitchStuck
        expr: max(shardlog_shards_moving) > 0 and on () max(changes(shardlog_shards[2m])) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} shards should be moving, and none arrives."}
      - alert: ShardlogSwitchRolledBack
        expr: max(delta(shardlog_switches{state="rolled_back"}[30m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A switch was rolled back. 'shardlog history' says by whom, and why."}
      - alert: ShardlogSwitchForgotten
        expr: max(shardlog_switches{state="paused"}) > 0
        for: 24h
        labels: {severity: ticket}
        annotations: {summary: "A switch has been paused for a day."}
      - alert: ShardlogBackendFillsUp
        expr: min by (backend) (predict_linear(shardlog_backend_free_bytes[1h], 4 * 3600)) <= 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.backend }} will be full within four hours. See 'shardlog consumers'."}
      - alert: ShardlogCompactionFallsBehind
        expr: min_over_time(shardlog_node_compaction_backlog_bytes[1h]) > 10e9
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} does not keep up with packing its objects. Add an object-log service."}
      - alert: ShardlogArchiveFallsBehind
        expr: max(shardlog_node_archive_lag_millis) > 300e3
        labels: {severity: page}
        annotations: {summary: "The metadata is not being archived in the bucket. Cleanup waits, and a recovery could lose changes."}
      - alert: ShardlogLogArchiveFallsBehind
        expr: max(shardlog_node_log_archive_lag_millis) > 300e3
        labels: {severity: ticket}
        annotations: {summary: "The brokers' log has not reached the bucket for 5 minutes."}
      - alert: ShardlogMirrorFallsBehind
        expr: max(shardlog_mirror_lag_millis) > 300e3
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The mirror lacks writes from over 5 minutes ago, or is not whole yet."}
      - alert: ShardlogRecoverablePointIsOld
        expr: max(shardlog_node_recoverable_age_millis) > 900e3
        labels: {severity: page}
        annotations: {summary: "Writes on brokers from over 15 minutes ago are in no snapshot in the bucket."}
BackCleanup
        expr: max by (consumer) (shardlog_consumer_overdue_bytes) > 50e9
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.consumer }} keeps {{ $value | humanize }}B of log past its retention."}
      - alert: ShardlogNodeDown
        expr: max by (node) (shardlog_node_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is down."}
      - alert: ShardlogNodeBehind
        expr: max by (node) (shardlog_node_up - shardlog_node_ready) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} is up, but has not caught up."}
      - alert: ShardlogWritesRejected
        expr: max(shardlog_rejected_writes) > 0 and max(increase(shardlog_node_failed_writes[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} acknowledged writes were not applied. GET /_log/rejections lists them."}
      - alert: ShardlogCertificateEnds
        expr: min by (node) (shardlog_node_certificate_expires_s) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.node }} ends in {{ $value | humanizeDuration }}."}
