cmake_minimum_required(VERSION 3.25)
file(STRINGS version.txt version)
project(Ridgeway VERSION ${version} LANGUAGES C CXX)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS version.txt)

option(RIDGEWAY_BUILD_TESTS "Build the tests and microbenchmarks" ON)
set(RIDGEWAY_SANITIZE "" CACHE STRING "The value of -fsanitize, such as thread, or empty for none")
option(RIDGEWAY_INJECT_BUGS "Compile the bugs that prove that the checkers can fail" OFF)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)

# Each directory depends only on those before it.
foreach(directory base protocol runtime storage raft routing namespace shard controller node recovery
    client mount admin transfer scan backup deployment cli)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(bench)
add_subdirectory(python)
include(cmake/packaging.cmake)

# Everything but the tests.
add_custom_target(product)
add_dependencies(product
  ridgewayd ridgeway_command ridgeway-bench ridgeway_shared_client ridgeway_python)

if(RIDGEWAY_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
