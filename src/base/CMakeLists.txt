ridgeway_add_library(base fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads
  absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::function_ref
  absl::inlined_vector absl::strings)
target_include_directories(ridgeway_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
