# For `promtool test rules`. Node a has shard 1 and stops after 2 minutes. Node b has shard 2 and
# stops after 10 minutes. Node c never joins.
rule_files: [../../../packaging/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'ridgeway_raft_is_leader{instance="a",shard="1"}', values: 1x8 stale}
      - {series: 'ridgeway_shards{instance="a"}', values: 2x8 stale}
      - {series: 'ridgeway_raft_is_leader{instance="b",shard="2"}', values: 1x40 stale}
      - {series: 'ridgeway_shards{instance="b"}', values: 2x40 stale}
      - {series: 'ridgeway_shards{instance="c"}', values: 0x500}
    promql_expr_test:
      - expr: &critical count by (alertname) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *critical
        eval_time: 4m
        exp_samples: [{labels: '{alertname="RidgewayShardHasNoReplica"}', value: 1}]
      - expr: *critical
        eval_time: 2h
        exp_samples: [{labels: '{alertname="RidgewayNoNodeAnswers"}', value: 1}]
  # Node a repairs a file at once, node b cannot, and node c has no damage but ends no pass.
  - interval: 1m
    input_series:
      - {series: 'ridgeway_damaged_files{instance="a"}', values: 0 1 0x10}
      - {series: 'ridgeway_repaired_files_total{instance="a"}', values: 0 0 1x10}
      - {series: 'ridgeway_damaged_files{instance="b"}', values: 0 1x11}
      - {series: 'ridgeway_repaired_files_total{instance="b"}', values: 0x12}
      - {series: 'ridgeway_scrub_age_seconds{instance="b"}', values: 3600+60x12}
      - {series: 'ridgeway_scrub_age_seconds{instance="c"}', values: 86400+60x12}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{instance!="",alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RidgewayDamageRepaired",instance="a"}', value: 1}
          - {labels: '{alertname="RidgewayDamageNotRepaired",instance="b"}', value: 1}
          - {labels: '{alertname="RidgewayScrubOverdue",instance="c"}', value: 1}
  # In MiB. Node a refuses creates at this size. Node b has the same fraction, but no reserve.
  - interval: 1m
    input_series:
      - {series: 'ridgeway_resident_bytes{instance="a"}', values: 101x20}
      - {series: 'ridgeway_memory_reserve_bytes{instance="a"}', values: 8x20}
      - {series: 'ridgeway_memory_limit_bytes{instance="a"}', values: 128x20}
      - {series: 'ridgeway_resident_bytes{instance="b"}', values: 202x20}
      - {series: 'ridgeway_memory_reserve_bytes{instance="b"}', values: 0x20}
      - {series: 'ridgeway_memory_limit_bytes{instance="b"}', values: 256x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="RidgewayMemoryNearLimit",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
