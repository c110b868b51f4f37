find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)

ridgeway_add_library(cli ridgeway_client ridgeway_mount_fuse ridgeway_recovery ridgeway_storage CLI11::CLI11
  nlohmann_json::nlohmann_json simdjson::simdjson tomlplusplus::tomlplusplus
  ${CSV_LIBRARY} PkgConfig::zstd)
set_source_files_properties(command.cc PROPERTIES
  COMPILE_DEFINITIONS RIDGEWAY_VERSION="${PROJECT_VERSION}")

# The target name `ridgeway` is left to the client library.
add_executable(ridgeway_command main.cc)
target_link_libraries(ridgeway_command PRIVATE ridgeway_cli)
set_target_properties(ridgeway_command PROPERTIES OUTPUT_NAME ridgeway)
