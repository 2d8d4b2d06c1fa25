ahead_part(cluster ahead_etcd ahead_peers ahead_server xxhash)
add_executable(ahead-server main.cc)
target_link_libraries(ahead-server ahead_cluster)
# Most of a server's memory is freed by another thread than took it. Sanitizers bring their own.
if(NOT CMAKE_CXX_FLAGS MATCHES "sanitize")
  target_link_libraries(ahead-server jemalloc)
endif()
target_compile_definitions(cluster_test PRIVATE FROZEN_LAYOUTS="${CMAKE_SOURCE_DIR}/tests/unit/cluster/frozen_layouts.txt")
