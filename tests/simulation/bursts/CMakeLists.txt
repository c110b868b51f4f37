find_package(CLI11 REQUIRED)

ridgeway_add_library(simulated_bursts ridgeway_simulated_cluster ridgeway_client)

add_executable(ridgeway-simulate-burst main.cc)
target_link_libraries(ridgeway-simulate-burst PRIVATE ridgeway_simulated_bursts CLI11::CLI11)
