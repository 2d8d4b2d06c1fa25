find_package(absl REQUIRED)
ahead_part(client ahead_cache ahead_office ahead_config ahead_net absl::flat_hash_set)
