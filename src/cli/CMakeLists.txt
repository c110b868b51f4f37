find_package(CLI11 REQUIRED)

ridgeway_add_library(cli ridgeway_backup ridgeway_deployment ridgeway_mount_fuse ridgeway_scan
  CLI11::CLI11)
set_source_files_properties(command.cc PROPERTIES
  COMPILE_DEFINITIONS RIDGEWAY_VERSION="${PROJECT_VERSION}")

# The target name `ridgeway` is left to the client library.
add_executable(ridgeway_command main.cc)
target_link_libraries(ridgeway_command PRIVATE ridgeway_cli)
set_target_properties(ridgeway_command PROPERTIES OUTPUT_NAME ridgeway)
