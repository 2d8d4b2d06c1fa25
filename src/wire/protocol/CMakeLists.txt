ahead_part(protocol ahead_base ahead_fs)
