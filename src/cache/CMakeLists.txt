ahead_part(cache ahead_base ahead_files)
