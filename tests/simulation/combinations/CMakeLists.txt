find_package(CLI11 REQUIRED)

# An object library, because nothing refers to the features, which register themselves.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
add_library(ridgeway_combinations OBJECT ${sources})
target_link_libraries(ridgeway_combinations PUBLIC ridgeway_simulated_faults ridgeway_cli)

add_executable(ridgeway-simulate-combinations main.cc)
target_link_libraries(ridgeway-simulate-combinations PRIVATE ridgeway_combinations CLI11::CLI11)

ridgeway_add_test(combination ridgeway_combinations)
