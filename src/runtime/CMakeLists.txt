ridgeway_add_library(runtime ridgeway_protocol absl::node_hash_map OpenSSL::SSL PkgConfig::sodium
  ${URING_LIBRARY})
if(IPSEC_MB_LIBRARY)
  target_link_libraries(ridgeway_runtime PRIVATE ${IPSEC_MB_LIBRARY})
  set_source_files_properties(security/aead.cc PROPERTIES COMPILE_DEFINITIONS RIDGEWAY_HAS_IPSEC_MB)
endif()
add_subdirectory(allocator)
