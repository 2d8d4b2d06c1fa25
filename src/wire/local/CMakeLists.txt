ahead_part(local ahead_base ahead_protocol)
