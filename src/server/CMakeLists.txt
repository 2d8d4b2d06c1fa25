find_package(absl REQUIRED)
ahead_part(server ahead_store ahead_log ahead_net ahead_config
           absl::btree absl::flat_hash_map absl::node_hash_map)
add_executable(ahead-server main.cc)
target_link_libraries(ahead-server ahead_server)
