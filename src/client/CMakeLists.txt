find_package(tomlplusplus REQUIRED)
ridgeway_add_library(client ridgeway_routing ridgeway_runtime absl::node_hash_map
  tomlplusplus::tomlplusplus)
