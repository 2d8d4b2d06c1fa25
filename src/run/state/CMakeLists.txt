ahead_part(state ahead_protocol)
