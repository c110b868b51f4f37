find_package(CLI11 REQUIRED)

add_library(ridgeway_simulated_faults STATIC
  duplicate_writer.cc fault_injector.cc garbage_checker.cc invariant_checker.cc
  random_repartitioner.cc seed_program.cc seed_run.cc)
target_link_libraries(ridgeway_simulated_faults PUBLIC
  ridgeway_simulated_cluster ridgeway_client ridgeway_verify PRIVATE CLI11::CLI11)

add_executable(ridgeway-simulate main.cc)
target_link_libraries(ridgeway-simulate PRIVATE ridgeway_simulated_faults CLI11::CLI11)

ridgeway_add_test(seed ridgeway_simulated_faults)
