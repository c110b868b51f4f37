find_package(tomlplusplus REQUIRED)

ridgeway_add_library(deployment ridgeway_admin tomlplusplus::tomlplusplus)
