# A reader was fenced for a stranger's lock

Bug: retry4
Found by: a tester of the fixes to the mount and the servers

**How it showed.** One program has a file open for reading, and an unrelated one has locked it. The daemon restarts, and the holder ends. The reader opens the file again before closing its dead descriptor, and its read gives `EIO`. Other processes can read the file. In 0.3.0 the reader could too.

**Cause.** `HeldLocks::has_lost_lock_on` takes any descriptor of that file on the dead mount, in the caller or an ancestor, for a lost lock. It now fails reads as well.

**Fix.** The lock's note says if every lock was taken through a descriptor that writes. A read-only descriptor then holds none of them, and fences no read. A note
without those words fences all, and an earlier daemon ignores them.

**Other ways.** Noting the takers and their ancestors would miss a holder that has detached, or was sent the descriptor. Undoing the fence on reads would give a holder wrong bytes, where this gives a stranger an error.

**Cost.** One more write of the note, when a reader locks after a writer.

**What remains.** A stranger is still fenced if the lock was taken through a read-only descriptor, or by a job, or if its own dead descriptor writes. One case of the test keeps its mark for that.

**Test.** `test_a_reader_that_never_locked_can_open_the_file_again_after_a_restart` in `tests/system/test_readers_beside_a_lost_lock.py`, and the test after it.

**Wrong guesses.** None.
