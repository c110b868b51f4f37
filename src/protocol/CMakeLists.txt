ridgeway_add_library(protocol ridgeway_base protobuf::libprotobuf)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
foreach(proto_file ${proto_files})
  cmake_path(GET proto_file STEM stem)
  set(outputs ${generated_directory}/protocol/${stem}.pb.cc ${generated_directory}/protocol/${stem}.pb.h)
  add_custom_command(OUTPUT ${outputs} DEPENDS ${proto_files}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory} ${proto_file})
  target_sources(ridgeway_protocol PRIVATE ${outputs})
endforeach()
target_include_directories(ridgeway_protocol SYSTEM PUBLIC ${generated_directory})
