ahead_part(state ahead_protocol ahead_local)
