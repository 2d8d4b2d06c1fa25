ahead_part(base Threads::Threads)
