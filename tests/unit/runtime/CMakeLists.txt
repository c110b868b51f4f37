ridgeway_add_test(runtime ridgeway_runtime)
gtest_discover_tests(runtime_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     TEST_FILTER "AuthenticationTest.*:ClientTransportTest.*" TEST_SUFFIX ".IoThread"
                     PROPERTIES LABELS runtime_test ENVIRONMENT RIDGEWAY_TEST_IO_THREAD=1)

add_executable(runtime_benchmark runtime_benchmark.cc)
target_link_libraries(runtime_benchmark PRIVATE ridgeway_runtime benchmark::benchmark_main)
