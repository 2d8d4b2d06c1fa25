# A write that has returned may overdraw a quota

Closes rest2, but for [a full disk](cannot-fix/rest2.md).

**The problem.** The mount lets a write return before it is saved, unless it knows of a limit nearby. It cannot know of a quota that was set a moment ago, or of a colleague who has just taken gigabytes.
The refusal then came from `close`, which a shell ignores, and the script went on to remove its original. The test cuts the link, sets a quota, writes and heals.

| Option | Outcome |
|---|---|
| Wait for every write | Exact. It was [measured earlier](write-spool.md): `cp` of 20 MB at 60 ms went from 0.6 to 11 s |
| Grants of room to each client, as Lustre has | A new quota would have to recall every grant, and so wait for clients that are cut off. Not built |
| Let the batch overdraw without a bound | Tried first. Any client can set `has_returned`, so a quota would mean nothing |
| Let the usage reach the limit plus 1 GiB | Needs nothing stored. But the commonest case is a new limit that is below the usage already, and there it refuses just as before. Not built |
| **Count what has been overdrawn, and bound that by 1 GiB** | Chosen. One more number in the usage row, so it starts with format 13 |

The count is never reset. It counts only as far as the usage is still above the limit, so removing files pays it back, and no other path of the meter had to change. A client has at most 64 MiB unsaved,
and waits for each write once a verdict has told it that there is no room. So the bound is what sixteen mounts can have on their way. The writes that a new daemon sends from its spool have returned too, and may overdraw as well.

Stores to a mapping do not. `msync` can report their refusal, and a mapping of a sparse file could otherwise take the whole overdraft in the ordinary way of things.
At first a refused page took with it the returned writes that had been sent behind it, since the servers skip those. They are now sent again.

**Cost.** A modified client can pass each quota by 1 GiB. A removed file is held against the overdraft whole, as it is against the room, so a write to one of over 1 GiB is still refused late.
Four tests had used a new quota to lose a returned write. Three now use such a removed file, and one looks at the original while the archive's servers are paused.

## A fault test that relied on the refusal

`test_a_moved_file_is_whole_in_one_place_at_least` refused each mover's output by a new quota. With overdrafts the output was saved, and the mover's next `mkdir` got `EDQUOT`, which its program does not expect. Writing at offset 0 of a removed file of 2 GiB was saved too.
The movers now write at its end, which is refused. A second reader found that weaker in one way: all write to one inode, so one job's loss may fail the others. A file for each would need 62 GiB to fit on the disk.
