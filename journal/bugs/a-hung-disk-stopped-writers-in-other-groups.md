# A hung disk stopped writers in other groups

Bug: core4
Found by: a tester of the core

**How it showed.** A single server's disk hung while it saved a batch that had read a header in another group. The header's writer hung for as long.

**Cause.** A read lock is kept until its batch is saved, and lapsed only if the holder fell silent. A sequencer whose log is stuck goes on sending
probes. It never answered a recall either, so a new sequencer of the other group would have taken no write at all.

**Fix.** The holder releases such locks once its log has saved nothing for 0.75 s. A recall that is known to have arrived lapses after 1 s. Both are
as safe as the lapse was: the stalled volume answers no guess until that batch is saved.

**Cost.** None.

**Test.** `test_a_group_whose_disk_hangs_delays_writers_in_other_groups_for_a_second_at_most` in `tests/system/volumes/test_work_beside_a_group_down.py`.
