cmake_minimum_required(VERSION 3.25)
project(Ridgeway VERSION 0.1.0 LANGUAGES C CXX)

option(RIDGEWAY_BUILD_TESTS "Build the tests and microbenchmarks" ON)
option(RIDGEWAY_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(RIDGEWAY_INJECT_BUGS "Compile the bugs that prove that the checkers can fail" OFF)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Each directory depends only on those before it.
foreach(directory base protocol runtime storage raft routing namespace shard controller node client cli)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(bench)
add_subdirectory(python)
include(cmake/packaging.cmake)

if(RIDGEWAY_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
