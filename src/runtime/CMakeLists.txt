ridgeway_add_library(runtime ridgeway_protocol absl::node_hash_map OpenSSL::SSL PkgConfig::sodium
  ${URING_LIBRARY})
add_subdirectory(allocator)
