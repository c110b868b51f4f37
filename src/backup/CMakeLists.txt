ridgeway_add_library(backup ridgeway_transfer PkgConfig::zstd)
