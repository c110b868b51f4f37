find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(CIVETWEB_LIBRARY civetweb REQUIRED)
find_library(PROMETHEUS_LIBRARY prometheus-cpp-core REQUIRED)

ridgeway_add_library(node ridgeway_controller ridgeway_shard)
target_link_libraries(ridgeway_node PRIVATE
  tomlplusplus::tomlplusplus ${CIVETWEB_LIBRARY} ${PROMETHEUS_LIBRARY})

add_executable(ridgewayd main.cc)
target_compile_definitions(ridgewayd PRIVATE RIDGEWAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(ridgewayd PRIVATE ridgeway_node CLI11::CLI11)
