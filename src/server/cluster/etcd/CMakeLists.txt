pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET grpc++ protobuf)
find_program(PROTOC protoc REQUIRED)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)

set(generated ${CMAKE_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
add_custom_command(
  OUTPUT ${generated}/server/cluster/etcd/api.pb.cc ${generated}/server/cluster/etcd/api.pb.h
         ${generated}/server/cluster/etcd/api.grpc.pb.cc ${generated}/server/cluster/etcd/api.grpc.pb.h
  COMMAND ${PROTOC} -I${CMAKE_SOURCE_DIR}/src --cpp_out=${generated} --grpc_out=${generated}
          --plugin=protoc-gen-grpc=${GRPC_PLUGIN} server/cluster/etcd/api.proto
  DEPENDS api.proto)

ahead_part(etcd ahead_base ahead_net PkgConfig::GRPC)
target_sources(ahead_etcd PRIVATE ${generated}/server/cluster/etcd/api.pb.cc ${generated}/server/cluster/etcd/api.grpc.pb.cc)
target_include_directories(ahead_etcd SYSTEM PUBLIC ${generated})
