ahead_part(fs)
