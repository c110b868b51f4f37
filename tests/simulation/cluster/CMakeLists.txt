file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
add_library(ridgeway_simulated_cluster STATIC ${sources})
target_link_libraries(ridgeway_simulated_cluster PUBLIC ridgeway_simulation ridgeway_node)

ridgeway_add_test(simulation_cluster ridgeway_simulated_cluster ridgeway_client ridgeway_recovery)
target_sources(simulation_cluster_test PRIVATE ../scenarios/simulated_recovery.cc)
