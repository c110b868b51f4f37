ridgeway_add_test(scenario ridgeway_simulated_faults ridgeway_simulated_bursts ridgeway_recovery)
target_sources(scenario_test PRIVATE open_loop_load.cc scenario.cc simulated_recovery.cc
  ${PROJECT_SOURCE_DIR}/src/cli/nested_migration.cc ${PROJECT_SOURCE_DIR}/src/cli/wait.cc
  ${PROJECT_SOURCE_DIR}/src/cli/environment.cc)
