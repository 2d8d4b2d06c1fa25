# A lock that came before the mapping kept no machine out

Bug: keep4
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** Two machines each locked a record of one page, mapped the file, stored and called `fsync`. One record was lost. So it was if one mapped
first, and the other used `pwrite` under its lock. LMDB 0.9.24 locks its lock file before it maps it: writers on two machines took turns to commit twenty keys
without an error, and the database had 10. Two `mdb_load`s at once hung. All this was so in jobs and on the plain mount. One machine is enough for a hang: if
its daemon is killed during a transaction, an `mdb_load` that starts within `lock_lease` waits, presumably at the dead writer's mutex, and had not ended after
30 s. It is enough for a loss too: if the daemon is killed just after a commit, such an `mdb_load` overwrites that commit. Presumably the dead client's lock
keeps it from rebuilding its lock file, which names the transaction before. One that starts later does no harm. Release 0.3.0 has it on the plain mount. Its
jobs pass the test.

**Cause.** From reading: `mapped_apart()` (`wire/protocol/locks.cc`) needs both locks to have `kMapped`, which is set only if the file is mapped when the lock
is asked for. A later `mmap` changes nothing. Only SQLite's byte 128 is treated specially. Pages are saved whole.

**Fix.** In part, all in the sequencer (`server/sequencer/mapped_locks.h`).

- A marked lock keeps out another machine's first lock on any part of the file. LMDB's first opener weakens its lock after it has mapped the file, which marks it.
- A shared lock that joins a marked one on its machine is marked too, since LMDB's later openers may never lock again. No mount may begin to keep a lock beside a marked one.
- For 10 s after a marked lock is lost, one who waits for a shared lock without a mapping gets `ENOLCK`. LMDB would take the grant to mean that its lock file is in order.
  Its next open gets the exclusive lock, and rebuilds that file.

**Cost.** LMDB serves one machine at a time, or one user of a shared host. A program that never maps the file also waits for another machine's mapper.

**An attempt that was undone.** A holder that has not asked for a lock since it mapped the file has no mark, and a lock that another machine had before the mark does not conflict, since two SQLite connections would
then refuse each other. So once parts of a file were locked on a machine, its mount copied each page as it gave it, and saved only the bytes that differed (`client/fuse/user_pages.h`, which does so for a shared host).
After a refusal the copy was forgotten, or the same store would seem to be none.

**What that cost.** Each run of changed bytes was a write of its own, and one page's could go in two batches. The file's pages were dropped whenever its user had over 32 MiB of copies.
In one run each, `msync` of 4 MiB took 0.19 s with such a lock and 0.12 s without, or 1.27 s and 0.13 s if every eighth byte had changed. The test of 1,500 SQLite commits in WAL mode took 111 s and 116 s,
against 79 s at f3797b30, on a busy machine. It is not known how much of that is this fix's.

**Why it was undone.** It [mixed a store with a colleague's write](a-store-was-mixed-with-a-colleagues-earlier-write.md), [left a file's time](a-locked-files-store-of-the-same-bytes-left-its-time.md)
and [stalled on small numbers](a-locked-files-stores-were-saved-byte-by-byte.md). Saving the locked ranges whole and comparing the rest was weighed, but not built: all three would stay for stores outside those ranges.
No comparison tells a byte that was left alone from one that was stored with its old value. Leaving out only the ranges that other machines have locked may work, but the mount is not told of them.

**Later.** In the two cases that have no mark or no conflict, a page that would undo another machine's stores is [refused](../seen-pages.md).

**What was weighed.** Marking the lock at the first page does nothing if both machines lock before either maps. FUSE tells of no `mmap`, and a READ that took a lock would hold a page for which another taker's drop waits.

**Test.** `tests/system/mmap/test_locks_beside_mappings.py`, also with LMDB itself.

**Wrong guesses.** Python's `lmdb` seemed to show that LMDB is safe. It begins a read as it opens a database, whose lock is refused on the second machine.
