ahead_part(client ahead_cache ahead_config ahead_net)
