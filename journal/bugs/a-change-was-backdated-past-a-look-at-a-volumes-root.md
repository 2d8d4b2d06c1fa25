# A change was backdated past a look at a volume's root

Bug: down3 (open)
Found by: a tester of the core

**How it showed.** A job makes a file in the root of a volume and then reads a local file. An outsider writes that local file and then asks for the
time of that root, through a client whose copy of it is stale or missing. Neither sees the other. With a plain folder one does.

**Cause.** By reading: `Engine::want` reports a fresh look-up only to the volume that has the name. `Sequencer::note_read` finds no child there, and
`Router::follow_path` then fetches the root's inode with no report. So its own sequencer never hears of the read, and accepts the batch's date.

**Fix.** None yet. When a fresh look-up ends at a junction, also send `ReportReads` with `kStatus` to that root's volume, and wait for it.

**Test.** `tests/system/test_looks_at_a_volumes_root.py`.

**Wrong guesses.** That any client would show it. One with a current copy guesses, and the guess is noted.
