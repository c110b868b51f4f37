option(RIDGEWAY_LIBFUZZER "Build the libFuzzer program ridgeway_fuzz (needs Clang)" OFF)

set(fuzz_sources import_targets.cc protocol_targets.cc storage_targets.cc)
set(fuzz_dependencies ridgeway_cli ridgeway_storage ridgeway_simulation)

ridgeway_add_test(fuzz ${fuzz_dependencies})
target_sources(fuzz_test PRIVATE ${fuzz_sources})

# The object library keeps the entry point compiling in every build.
add_library(fuzz_entry_point OBJECT entry_point.cc)
target_link_libraries(fuzz_entry_point PUBLIC ${fuzz_dependencies})
if(RIDGEWAY_LIBFUZZER)
  add_executable(ridgeway_fuzz ${fuzz_sources})
  target_link_libraries(ridgeway_fuzz PRIVATE fuzz_entry_point)
  target_link_options(ridgeway_fuzz PRIVATE -fsanitize=fuzzer)
endif()
