ahead_part(client ahead_cache ahead_net)
