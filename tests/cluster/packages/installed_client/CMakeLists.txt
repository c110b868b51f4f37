# A project that uses the installed client library. test_packaging.py builds it.
cmake_minimum_required(VERSION 3.20)
project(InstalledClient LANGUAGES CXX)

find_package(Ridgeway 0.1 REQUIRED)
add_executable(installed_client main.cc)
target_link_libraries(installed_client PRIVATE Ridgeway::client)
