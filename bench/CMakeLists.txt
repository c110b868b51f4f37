find_package(Boost 1.81 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_subdirectory(verify)

ridgeway_add_library(bench ridgeway_cli ridgeway_verify_cluster Boost::headers nlohmann_json::nlohmann_json)
target_include_directories(ridgeway_bench PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(ridgeway-bench main.cc)
target_link_libraries(ridgeway-bench PRIVATE ridgeway_allocator ridgeway_bench)
