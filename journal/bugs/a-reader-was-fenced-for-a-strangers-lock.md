# A reader was fenced for a stranger's lock

Bug: retry4
Found by: a tester of the fixes to the mount and the servers

**How it showed.** One program has a file open for reading, and an unrelated one has locked it. The daemon restarts, and the holder ends. The reader opens the file again before closing its dead descriptor, and its read gives `EIO`. Other processes can read the file. In 0.3.0 the reader could too.

**Cause.** `HeldLocks::has_lost_lock_on` takes any descriptor of that file on the dead mount, in the caller or an ancestor, for a lost lock. It now fails reads as well.

**Fix.** The lock's note says if every lock was taken through a descriptor that writes. A read-only descriptor then holds none of them, and fences no read. A note
without those words fences all, and an earlier daemon ignores them.

**Other ways.** Noting the takers and their ancestors would miss a holder that has detached, or was sent the descriptor. Undoing the fence on reads would give a holder wrong bytes, where this gives a stranger an error.

**Cost.** One more write of the note, when a reader locks after a writer.

**Second fix.** That still fenced a stranger if the lock was taken through a read-only descriptor, or if its own descriptor wrote. We had looked for a way to name the holders, and there is none. But the innocent can be named:
a process whose descriptors of the file all come from its own opens, through which nobody has a lock. The note lists those, at each lock and at each open of a locked file. Their reads are spared, and
so are those of children whose descriptors `kcmp` finds to be the same. Each such process costs one look at its descriptors.

**What remains.** A stranger that has duplicated its descriptor, or hides it, or whose opener has ended, cannot be told from an heir of the lock. Changes stay fenced for all who have the dead file open.

**Test.** `test_a_reader_that_never_locked_can_open_the_file_again_after_a_restart` in `tests/system/locks/test_readers_beside_a_lost_lock.py`, and the tests after it.

**Wrong guesses.** None.
