ahead_part(supervisor ahead_state ahead_local)
