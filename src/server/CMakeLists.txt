find_package(absl REQUIRED)
ahead_part(server ahead_store ahead_log ahead_net ahead_config
           absl::btree absl::flat_hash_map absl::node_hash_map)
