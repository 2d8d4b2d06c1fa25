# A follower whose disk hangs counts as a spare

Bug: disk4
Found by: a tester of full, slow and failing disks

**How it showed.** A follower's file system has been frozen for 15 s, and nobody writes. `ahead cluster status` says "1 more may fail", though that server can save
nothing. It also said so 5 s after a sequencer had resigned for its hung disk. Later writes made it say "behind", but `/health` there still said "following".

**Cause.** A server votes while its member answers `Status` and names a leader, which needs no disk (`LocalMember::watch`). Its
`disk_probes` stand still, but that does not cost it its vote.

**Fix.** A server reports when no probe has finished for 6 s, and `status` then says so and does not count it. It keeps its vote, since slow disks
everywhere must not end a majority. `/health` does not show it yet.

**Cost.** None.

**Test.** `test_a_follower_whose_disk_hangs_is_no_spare`, in
`tests/system/server_disks/test_frozen_disks.py`.

**Wrong guesses.** With a single freeze the test passed once in five runs under load, for a reason that was not traced. It now freezes up to four times.
