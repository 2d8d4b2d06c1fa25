ahead_part(files)
