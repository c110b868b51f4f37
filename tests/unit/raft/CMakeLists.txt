ridgeway_add_test(raft ridgeway_raft ridgeway_simulation)
target_sources(raft_test PRIVATE checked_machine.cc core_group.cc simulated_cluster.cc)
