ahead_part(client ahead_cache ahead_office ahead_config ahead_net)
