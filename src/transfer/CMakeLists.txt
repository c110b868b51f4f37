find_package(simdjson REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)

ridgeway_add_library(transfer ridgeway_admin simdjson::simdjson ${CSV_LIBRARY})
