# Example rules for one cluster that is scraped as the job "ridgeway". A critical alert means that
# requests fail or are about to. Shard 0 is the controller.
groups:
  - name: ridgeway-availability
    rules:
      - alert: RidgewayShardHasNoLeader
        expr: max by (shard) (ridgeway_raft_is_leader{shard!="0"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader, so its paths are unavailable."
      - alert: RidgewayShardHasNoReplica
        expr: >-
          max(ridgeway_shards)
          - (count(count by (shard) (ridgeway_raft_is_leader{shard!="0"})) or vector(0)) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No replica of {{ $value }} shards answers scrapes, so sums over shards are partial."
      - alert: RidgewayNoNodeAnswers
        expr: absent(ridgeway_shards > 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No member answers scrapes, so the whole cluster may be down."
      - alert: RidgewayReplicaDiverged
        expr: ridgeway_raft_has_diverged == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} may have the only copy of writes to shard {{ $labels.shard }}. Save its data directory."
      - alert: RidgewayControllerUnreachable
        expr: max(ridgeway_controller_reachable) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No node reaches the controller. Requests go on; repair and balancing do not."
      - alert: RidgewayNodeDown
        expr: up{job="ridgeway"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: RidgewayNodeUnhealthy
        expr: ridgeway_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unhealthy. Its /health page gives the reason."
      - alert: RidgewayShardUnderReplicated
        expr: count by (shard) (ridgeway_raft_is_recovering == 0) < 3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has only {{ $value }} working replicas."
      - alert: RidgewayFrequentElections
        expr: sum by (shard) (increase(ridgeway_raft_elections_total[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} holds frequent elections. Check its network and disks."
      - alert: RidgewayNodeUnhealthy
        expr: max by (address, fault) (ridgeway_unhealthy_node) > 0
        labels: {severity: warning}
        annotations:
          summary: "The node at {{ $labels.address }} is unhealthy ({{ $labels.fault }}). Repair its host, or drain it."
      - alert: RidgewayClockSkew
        expr: abs(ridgeway_clock_skew_seconds) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is wrong by {{ $value | humanizeDuration }}."
      - alert: RidgewayCertificateExpiresSoon
        expr: ridgeway_certificate_expiry_timestamp_seconds < time() + 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} is valid until {{ $value | humanizeTimestamp }}."

  - name: ridgeway-performance
    rules:
      - alert: RidgewaySlowLookups
        expr: histogram_quantile(0.99, rate(ridgeway_lookup_latency_seconds_bucket[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of lookups on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: RidgewaySlowWrites
        expr: histogram_quantile(0.99, rate(ridgeway_write_latency_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: RidgewaySlowDisk
        expr: histogram_quantile(0.99, rate(ridgeway_log_sync_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: RidgewayDiskStalled
        expr: ridgeway_log_unsynced_seconds > 10
        labels: {severity: warning}
        annotations:
          summary: "The log on {{ $labels.instance }} has not synced for {{ $value | humanizeDuration }}."
      - alert: RidgewayShardOverloaded
        expr: sum by (shard) (rate(ridgeway_shed_requests_total[5m])) > 100
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} sheds requests. `ridgeway top` shows the hot paths."
      - alert: RidgewayMigrationsHoldWrites
        expr: max by (shard) (rate(ridgeway_write_pause_seconds_total[15m])) > 0.01
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Migrations from shard {{ $labels.shard }} hold writes over 1% of the time."

  - name: ridgeway-disks
    rules:
      - alert: RidgewayDamageNotRepaired
        expr: ridgeway_damaged_files > 0 or ridgeway_mismatched_replicas > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair a damaged file or replica. Keep it running, and see `ridgeway status`."
      - alert: RidgewayDamageRepaired
        expr: >-
          increase(ridgeway_repaired_files_total[1h]) > 0
          or (ridgeway_repaired_files_total > 0 unless ridgeway_repaired_files_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged files. Check its disk."
      - alert: RidgewayScrubOverdue
        expr: ridgeway_scrub_age_seconds > 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not read all its files back for {{ $value | humanizeDuration }}."
  - name: ridgeway-capacity
    rules:
      - alert: RidgewayCreatesRefused
        expr: ridgeway_space_exhausted == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is out of memory or disk; its shards refuse creates."
      - alert: RidgewayMemoryNearLimit
        expr: >
          (ridgeway_resident_bytes + ridgeway_memory_reserve_bytes)
          / ridgeway_memory_limit_bytes > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit."
      - alert: RidgewayDiskNearlyFull
        expr: ridgeway_free_disk_bytes < 2 * ridgeway_resident_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} may soon lack the disk space for a snapshot."
      - alert: RidgewayAuthenticationFailures
        expr: rate(ridgeway_failed_handshakes_total[5m]) + rate(ridgeway_rejected_datagrams_total[5m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rejects clients. Credentials may be expired or revoked."
