file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
add_library(ridgeway_simulation STATIC ${sources})
target_include_directories(ridgeway_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ridgeway_simulation PUBLIC ridgeway_runtime)

ridgeway_add_test(simulation_environment ridgeway_simulation)
