pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
ridgeway_add_library(shard ridgeway_namespace ridgeway_raft ridgeway_routing PkgConfig::lz4)
