ridgeway_add_test(balancer ridgeway_controller ridgeway_shard)
target_sources(balancer_test PRIVATE recording.cc trace_cluster.cc traces.cc)
target_compile_definitions(balancer_test
  PRIVATE RIDGEWAY_RECORDING_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/recordings")
