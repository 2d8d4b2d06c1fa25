ahead_part(office ahead_cache ahead_net)
