find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(Protobuf REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
find_package(OpenSSL 3.0 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
# Static, because clients link the runtime library too and never use io_uring.
find_library(URING_LIBRARY liburing.a REQUIRED)
# Exists only for x86-64. Static, because the runtime uses 270 kB of its 13 MB.
find_library(IPSEC_MB_LIBRARY libIPSec_MB.a)
