# Builds the package `ridgeway` in <build directory>/python, for the python3 on PATH.
find_program(Python_EXECUTABLE python3 REQUIRED)
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/ridgeway)

file(GLOB native_sources CONFIGURE_DEPENDS native/*.cc)
pybind11_add_module(ridgeway_python NO_EXTRAS ${native_sources})
target_include_directories(ridgeway_python PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(ridgeway_python PRIVATE ridgeway_client)
target_compile_definitions(ridgeway_python PRIVATE RIDGEWAY_VERSION="${PROJECT_VERSION}")
# Keeps the symbols of the static libraries from clashing with those of other extension modules.
target_link_options(ridgeway_python PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed)
# The constructor of google::protobuf::internal::AddDescriptorsRunner.
set(registration_symbol _ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE)
target_link_options(ridgeway_python PRIVATE LINKER:--wrap=${registration_symbol})
set_source_files_properties(native/descriptor_registration.cc PROPERTIES
  COMPILE_DEFINITIONS REGISTRATION_SYMBOL="${registration_symbol}")
set_target_properties(ridgeway_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory})

file(GLOB package_files CONFIGURE_DEPENDS ridgeway/*.py ridgeway/*.pyi ridgeway/py.typed)
foreach(package_file ${package_files})
  cmake_path(GET package_file FILENAME file_name)
  configure_file(${package_file} ${package_directory}/${file_name} COPYONLY)
endforeach()
