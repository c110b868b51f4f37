# The shared client library, the installation rules and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(packaging_directory ${PROJECT_SOURCE_DIR}/packaging)
set(soversion ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

# It exports only the API of include/ridgeway, so its users need none of its dependencies' headers.
add_library(ridgeway_shared_client SHARED ${PROJECT_SOURCE_DIR}/src/base/status.cc)
target_link_libraries(ridgeway_shared_client PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,ridgeway_client>)
target_link_options(ridgeway_shared_client PRIVATE
  LINKER:--version-script=${packaging_directory}/libridgeway.map LINKER:--no-undefined)
target_include_directories(ridgeway_shared_client INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_features(ridgeway_shared_client INTERFACE cxx_std_20)
set_target_properties(ridgeway_shared_client PROPERTIES
  OUTPUT_NAME ridgeway
  EXPORT_NAME client
  VERSION ${PROJECT_VERSION}
  SOVERSION ${soversion}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  LINK_DEPENDS ${packaging_directory}/libridgeway.map)

set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Ridgeway)
# Source code for an earlier release still compiles. The SONAME guards the ABI.
write_basic_package_version_file(RidgewayConfigVersion.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS ridgewayd ridgeway_command ridgeway-bench)
install(TARGETS ridgeway_shared_client EXPORT Ridgeway)
install(DIRECTORY include/ridgeway TYPE INCLUDE)
install(EXPORT Ridgeway NAMESPACE Ridgeway:: FILE RidgewayConfig.cmake
  DESTINATION ${cmake_package_directory})
install(FILES ${PROJECT_BINARY_DIR}/RidgewayConfigVersion.cmake
  DESTINATION ${cmake_package_directory})
file(RELATIVE_PATH relative_include_directory
  ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(${packaging_directory}/ridgeway.pc.in ridgeway.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/ridgeway.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(DIRECTORY ${packaging_directory}/systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY ${packaging_directory}/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/ridgeway)
install(PROGRAMS ${packaging_directory}/raise-socket-buffer-limits DESTINATION libexec/ridgeway)
install(PROGRAMS ${packaging_directory}/mount.ridgeway TYPE SBIN)
install(DIRECTORY docs/ DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/ridgeway)
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/ridgeway RENAME copyright)
if(IPSEC_MB_LIBRARY)
  install(FILES /usr/share/doc/libipsec-mb-dev/copyright OPTIONAL
    DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/ridgeway RENAME copyright.intel-ipsec-mb)
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME ridgeway)
set(CPACK_PACKAGE_CONTACT "The Ridgeway Authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated metadata service for large storage clusters")
set(CPACK_PACKAGE_DESCRIPTION
  "The server, the command line with the mount, the load generator and the client library.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fuse3")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(name preinst postinst prerm postrm triggers)
  configure_file(${packaging_directory}/debian/${name} debian/${name} @ONLY)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_BINARY_DIR}/debian/${name})
endforeach()
include(CPack)
