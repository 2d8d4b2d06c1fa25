ahead_part(backup ahead_control)
