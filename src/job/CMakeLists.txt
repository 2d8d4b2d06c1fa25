ahead_part(job ahead_speculation)
