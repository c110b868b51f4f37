pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.14)
ridgeway_add_library(mount_fuse ridgeway_mount PkgConfig::fuse3)
