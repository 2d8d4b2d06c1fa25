ahead_part(cluster ahead_etcd ahead_peers ahead_server xxhash)
add_executable(ahead-server main.cc)
target_link_libraries(ahead-server ahead_cluster)
