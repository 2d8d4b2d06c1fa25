ahead_part(peers ahead_config ahead_net ahead_protocol)
