ridgeway_add_test(balancer ridgeway_controller ridgeway_shard)
target_sources(balancer_test PRIVATE trace_cluster.cc traces.cc)
