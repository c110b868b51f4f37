# Precompiles the headers of other libraries that most source files include. None belongs to the
# project, so no edit invalidates them. journal/design/ci-time.md has the gain.
set(common_library_headers
  <algorithm> <array> <atomic> <chrono> <cmath> <deque> <functional> <map> <memory> <mutex>
  <optional> <random> <set> <span> <string> <string_view> <thread> <variant> <vector>
  <absl/algorithm/container.h> <absl/container/btree_map.h> <absl/container/flat_hash_map.h>
  <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h>
  <absl/functional/any_invocable.h> <absl/functional/function_ref.h>
  <fmt/format.h> <spdlog/spdlog.h>
  <google/protobuf/extension_set.h> <google/protobuf/generated_message_bases.h>
  <google/protobuf/map_field_inl.h> <google/protobuf/message.h>)

# GCC rejects a header that was precompiled with -fPIC in code that is compiled with -fPIE, so
# libraries and test programs each have their own.
set(empty_source ${PROJECT_BINARY_DIR}/precompiled_headers.cc)
file(CONFIGURE OUTPUT ${empty_source} CONTENT "")
set(header_dependencies fmt::fmt spdlog::spdlog protobuf::libprotobuf)

add_library(ridgeway_library_headers OBJECT ${empty_source})
target_link_libraries(ridgeway_library_headers PRIVATE ${header_dependencies})
target_precompile_headers(ridgeway_library_headers PRIVATE ${common_library_headers})

if(RIDGEWAY_BUILD_TESTS)
  find_package(GTest REQUIRED)
  add_executable(ridgeway_test_headers ${empty_source})
  target_link_libraries(ridgeway_test_headers PRIVATE ${header_dependencies} GTest::gmock_main)
  target_precompile_headers(ridgeway_test_headers PRIVATE ${common_library_headers} <gmock/gmock.h>)
  set_target_properties(ridgeway_test_headers PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endif()
