ridgeway_add_test(mount ridgeway_mount ridgeway_simulated_faults)
target_sources(mount_test PRIVATE ../scenarios/scenario.cc)
