ridgeway_add_library(verify ridgeway_client)
target_include_directories(ridgeway_verify PUBLIC ${PROJECT_SOURCE_DIR})

add_subdirectory(cluster)
