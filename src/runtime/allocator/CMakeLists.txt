# Linking this makes jemalloc the allocator of a program. The client library never imposes it.
if(RIDGEWAY_SANITIZE)
  add_library(ridgeway_allocator INTERFACE)
else()
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  add_library(ridgeway_allocator OBJECT allocator_options.cc)
  target_link_libraries(ridgeway_allocator PUBLIC PkgConfig::jemalloc)
endif()
