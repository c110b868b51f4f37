# Builds every .cc file below the current directory as the static library ridgeway_<name>, except
# main.cc and subdirectories with their own CMakeLists.txt. The remaining arguments are its public
# dependencies.
function(ridgeway_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB nested_lists */CMakeLists.txt)
  foreach(nested_list ${nested_lists})
    cmake_path(GET nested_list PARENT_PATH nested_directory)
    file(GLOB_RECURSE nested_sources ${nested_directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  if(sources)
    add_library(ridgeway_${name} STATIC ${sources})
    target_link_libraries(ridgeway_${name} PUBLIC ${ARGN})
    target_precompile_headers(ridgeway_${name} REUSE_FROM ridgeway_library_headers)
  else()
    add_library(ridgeway_${name} INTERFACE)
    target_link_libraries(ridgeway_${name} INTERFACE ${ARGN})
  endif()
endfunction()

# Builds every *_test.cc file below the current directory as the GoogleTest program <name>_test.
# The remaining arguments are its dependencies.
function(ridgeway_add_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  target_precompile_headers(${name}_test REUSE_FROM ridgeway_test_headers)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name}_test)
endfunction()
