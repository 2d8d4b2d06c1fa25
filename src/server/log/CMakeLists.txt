ahead_part(log ahead_base xxhash)
