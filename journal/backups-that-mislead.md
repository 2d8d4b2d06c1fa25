# Backups that lost a base, saved an old state, or came back under other numbers

Closes uops3, and three stumbles of an administrator's trial. Each command took something that it could not know for granted.

## A base that an absent disk needed

An incremental backup on a USB disk builds on a full one on the server's shelf. The shelf listed the *path* of that folder. With another
disk mounted there, the folder showed no need, and the replaced base was removed. A path stood in for an identity.

| Option | |
|---|---|
| Never remove a base that another folder has needed; a command does | Exact. But whoever keeps full and incremental backups in two folders gains one full backup a week until the disk is full, and that rotation works today. |
| Strike a dependent only when `backup` itself replaces it | Exact too. It keeps everything for those who use dated names and `find -delete`. |
| Give the dependent folder an id (chosen) | Only the folder with that id can say that it needs a base no more. |

The id is the hash of a random file's text, inode and birth time. The text alone would not do: `cp -a` of one disk to its successor copies it.
Each base has a note for each id, as a file of its own, so two disks release a base one after the other, and nothing needs a lock. An earlier attempt had
rejected a mark, since a folder that is removed and made anew looks like another disk. It does, and then *that week's* base stays, with a message that names
the note to remove. Where inode numbers do not last across mounts, as on FAT, every base stays in that way.

The old list has no ids. It is turned into notes on the backups that are on the shelf at that moment, so it holds no later ones.

## A stale snapshot, or none

A backup's credentials cannot take a snapshot, so it used the newest, however old, and failed if there was none.

| Option | |
|---|---|
| Fail on an old snapshot | No longer misleads, but one forgotten schedule then costs the night's backup of every volume. |
| Let those credentials take a snapshot | They are promised to change nothing, and a snapshot holds room and one of 120 places. |
| Read the live volume (chosen) | The servers could do that already, as one answer from one moment. |

The newest snapshot is still used if the volume has a schedule, and it is no older than the shortest period, a day at most, plus a minute. A wrong clock on
the backup's machine only makes it read the live volume.

The price: an incremental backup asks for content by hash after the listing, which a live volume may have lost by then. So it fetches all of a live volume's
content and drops what the chain has. The file is as small (under 200 kB in the test, after an append to a 3 MiB file), but the traffic is a full backup's, and the command says
which volumes need a schedule. A volume that is made while a live one is read could take files out of it unseen, so the backup then begins again.

## Numbers

A restore made volumes in the order of their paths, so `/board` became 1 and `/chip` 2, and a shared host's `--volumes 1` opened the other project. A backup has always
held each volume's old number, in its root's inode number. The restore now asks for that one, and leaves the gaps vacant. If the number is taken, it says so, and takes none that
another of the backup's volumes has.

One trap: a pinned folder notes the highest volume below it, and a server whose table lacks that number knows that its table is too old to tell every ghost. A volume that fills a
gap would have defeated that. So the table grows by a vacant entry then too, and the folder notes the last number of the table. A whole restore goes in the order of the numbers, and wastes none.

## Tests

`test_backups_on_other_disks.py` and `test_nightly_backups.py`. Four older tests relied on a snapshot that was taken by hand being used unasked, and now name it with `--snapshot` or set a schedule.

A second reading restored live backups, full and incremental, that were made during renames and failovers. Each was of one moment. Volumes that were restored one by one, out of order, kept their numbers and their walls.
