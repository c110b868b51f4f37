find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
find_library(PROMETHEUS_LIBRARY prometheus-cpp-core REQUIRED)

ridgeway_add_library(node ridgeway_controller ridgeway_shard)
target_link_libraries(ridgeway_node PRIVATE
  tomlplusplus::tomlplusplus ${PROMETHEUS_LIBRARY}
  nlohmann_json::nlohmann_json)

# Compiles the dashboard's files into the program.
foreach(asset index.html dashboard.css dashboard.js dom.js treemap.js)
  file(READ dashboard/page/${asset} ${asset})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/page/${asset})
endforeach()
configure_file(dashboard/assets.h.in generated/node/dashboard/assets.h @ONLY)
target_include_directories(ridgeway_node PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)

add_executable(ridgewayd main.cc)
target_compile_definitions(ridgewayd PRIVATE RIDGEWAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(ridgewayd PRIVATE ridgeway_allocator ridgeway_node CLI11::CLI11)
