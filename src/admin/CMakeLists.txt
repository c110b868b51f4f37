find_package(nlohmann_json REQUIRED)

ridgeway_add_library(admin ridgeway_client ridgeway_recovery ridgeway_storage
  nlohmann_json::nlohmann_json)
