pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
ridgeway_add_library(storage ridgeway_runtime PkgConfig::zstd)
