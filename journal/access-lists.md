# Access lists

## The problem

The share refused `system.posix_acl_*`. With a list, the group's bits of a mode are its mask, so `cp -a` and `tar --acls`, which fall back on
`chmod`, gave the mask to the owning group: a 0600 file that one colleague could write arrived as 0660. `ahead import` narrowed such modes, but
knew only POSIX lists. A filer has NFSv4 ones, and a 0644 file that denied one user arrived as a plain 0644.

`Identity::may(wanted, inode)` is asked in about sixty places, many of them without a lock and unable to miss, and an `Inode` is 128 plain bytes that are
copied through the cache's shared memory, a job's overlay and the sequencer's rows. So the question was how a list gets there.

## Options

Only the last was built. The others were ruled out by their sizes.

| | Why not |
|---|---|
| The entries in the inode | Two lists of only 32 entries make every inode 448 bytes |
| The inode names a list in a table, by a hash or number | `may` could then miss, and each process needs a table that any user can fill |
| Lists as ordinary extended attributes | The server would read a second row for each folder on each path. An older client rewrites all attributes at once, and so would drop the list; and reading attributes needs the right to read, which `getfacl` does not |
| **The server judges, and the inode carries its answer** | |

A client is one user, and only an owner or root can change a list, whose own rights no list affects. So nothing that a job does can change what a list grants to
its user, and eight bits (one for each set of `rwx`, since one entry must give all that is wanted) are all that it needs. With the default list's mode, they
fit in three bytes of the inode's padding. The lists themselves travel beside the inode, for `getfacl`, and are cached as chunks.

**Groups.** The answer changes when the user joins a group, while no version does. Emptying the cache then would leave jobs' overlays and leases behind.
Instead the answer is part of what a guess states, in the top byte of its value, so a stale one is an ordinary wrong guess.

**Failing closed.** A stored inode with a list grants nothing until it has been judged, so a check on the server that forgot the row would refuse, and not allow.

**Older programs.** Followers answer fetches without a `Hello`, so a server does not always know its reader's version. The encoding settles it instead: the fixed part has a
mode that is safe without the list, and an added member has the bits that were held back. That also covers an older server's copy of a folder above its volume, and an
older `export` or `cp -p`. Showing older clients only the owner's bits was simpler, but one `setfacl` on a project's folder would have locked them all out.

**No new verb.** A list is a `set_xattrs` with a flag, which an older server refuses as malformed, so a job need not know each volume's version. A list that names
nobody, as `cp -p` sets on every file, is sent as a `chmod`: an older server would refuse the owner of a read-only file.

**The umask** is sent as the bits that it took, above the mode, where they take no further byte. The server puts them back under a default list, so the mount needs no guess for it.

## NFSv4

A class of POSIX users gets the rights that each of its members is sure of, whatever their groups: an allowing entry counts if it matches them all, and a denying one if it could match any.
Looking up who is in which group today would lose less, but would widen as soon as somebody joined a denied group. A test checks 300 random lists against every membership of three groups:
nobody gains, and every list by which somebody loses is reported. No NFS server was at hand, so a preloaded library shows the attribute.

## What it costs, and how it is checked

Files without lists cost what they did: `Inode`, `Mutation`, `Plan` and `InodeRow` keep their sizes (128, 160, 184 and 240 bytes), and no row gains a byte.
On a busy machine, 20,000 creations took the server 0.20 to 0.29 s of processor time, against 0.30 to 0.39 s before, which shows only that nothing large was added.
Over a link of 100 ms, `ls -l`, `cp -p` and `sed -i` take as many round trips as before, on the mount and in a job. `cp -a` on the mount takes one more for each folder, whose default list it removes.

Five users make some 3,000 random calls with random lists on the share and on ext4, on the mount, in jobs, under chaos and with leases. The answers differed only in which of two errors
comes first, and for removing the default list of a file, which Linux lets anybody do.

The recorder's trial `lists` shuts and opens a folder by its list alone. It held for 1.5 minutes with 76 faults. Two bugs were planted in the server, and each was caught within a minute:

| Planted | Findings in 9 trials |
|---|---|
| A list is not replaced by one of the same length | 6: secrets were read, and a shut folder was used |
| A named user also gets the rights of their groups | 4: a shut folder was used and written to |

## Wrong guesses

- Linux does not read a list whose mask is empty, so a user whom it denies then counts among the others. An imported list of nothing but denials needs a mask that is not empty.
- Making a name asks for `w` and `x` from one entry, but listing and searching a folder are two questions, which two groups may answer.
- A backup's heading is changed at the end if it holds a list. `pwrite` appended it instead, as the file has `O_APPEND`.
- The cache's saved index holds inodes with their padding, so it has a new format and is emptied once.
- In a mount that was made inside a user namespace, Linux 6.2 and later pass lists on only with `default_permissions`, which the mount does not use. Lists are
  enforced there, but cannot be read or set.

## A second reading

- The sequencer noted a folder's new rights only for a `chmod` or `chown`. So a job could be backdated to a moment when a list kept it out, and read a local file that was half written then. A `setfacl` now counts too.
- A filer shows an NFSv4 list for every file. `ahead export` to one took that for a POSIX list to be replaced, and so failed on every file. A destination's NFSv4 lists are now left alone, as in 0.2.
- A server of 0.2 refuses a list on a FIFO with `EPERM`, so an import that met one first failed, where it should narrow the mode. That was found and checked by hand against 0.2.0's programs, as were its clients beside new servers,
  and a group of it below a folder with a list. None gained a right, and a volume with lists does not move to such a group.
- Twenty everyday commands in folders with default lists left the same modes and lists as on ext4: on the mount, in jobs, under chaos and on a shared host. 18,000 inodes with the longest lists were cloned, restored and removed.
  Some 260 tests of walls, snapshots, leases and the office cache were run with a `chmod` that sets a list instead. One failed, by the wait for a list that a job has just set.
