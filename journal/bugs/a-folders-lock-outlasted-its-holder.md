# A folder's lock outlasted its holder

Bug: cover7
Found by: a tester of the fixes to the mount

**How it showed.** After `flock lock touch file` had ended on one machine, `flock -n lock` on another was refused, five times of five at a round trip
of 80 ms. With a file it never was. The manual says that a release takes up to 0.1 s to be noticed, and the way to the servers comes on top.

**Cause.** By the code: The kernel does not wait for a folder's release, and nothing like `warn_of_last_close` precedes it.

**Fix.** None. These were weighed against the code, and not built:

- Asking the holder's mount is the only exact way, since the holder can end without its daemon running at all. The servers recall only kept locks,
  which their keeper renews. A folder's lock would need a message of its own.
- The holder could repeat a file's warning of a last close for as long as it holds the lock. But `Sequencer::test_lock` ignores that warning. If it did
  not, each colleague's open of the folder would wait half a second or more, and an outage beyond `patience` would cost an idle holder its lock.
- The asker could wait a while, but does not know the holder's round trip.

The fix of known14 stays: without it, two machines hold the lock at once and lose updates.

**Test.** `test_a_lock_is_free_for_a_colleague_once_its_holder_has_ended`, an expected failure. At first it raced the release over a slow link, which a
loaded machine could lose. It now pauses the holder's daemon.
