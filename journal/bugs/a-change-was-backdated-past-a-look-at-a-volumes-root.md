# A change was backdated past a look at a volume's root

Bug: down3
Found by: a tester of the core

**How it showed.** A job makes a file in the root of a volume and then reads a local file. An outsider writes that local file and then asks for the
time of that root, through a client whose copy of it is stale or missing. Neither sees the other. With a plain folder one does.

**Cause.** `Engine::want` reports a fresh look-up only to the volume that has the name. `Sequencer::note_read` finds no child there, and
`Router::follow_path` then fetches the root's inode with no report. So its own sequencer never hears of the read, and accepts the batch's date.

**Fix.** `Share::fresh_name` asks a root's own volume for its inode afresh, which reports the read there. That came with the change that keeps a first
look-up from waiting for another volume. A job needs nothing: it guesses a root's attributes apart from its name.

**Test.** `tests/system/volumes/test_stat_of_a_volumes_root.py`.

**Wrong guesses.** That any client would show it. One with a current copy guesses, and the guess is noted.
