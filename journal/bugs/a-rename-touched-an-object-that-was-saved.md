# A job's rename touched another file that was saved, and hid a colleague's edit

Bug: down1 (open)
Found by: a tester of the core

**How it showed.** One process of a job writes `draft`, builds `object` from `source`, writes a log, and renames `draft` to `report`, all during a
short cut of its link. The object is saved, and the rename stays behind an upload or a group that is paused. A colleague looks at the object and edits
the source. When the rename is saved, the object's time jumps to that moment, so it is newer than the edit and `make` builds nothing. 0.3.0 does not
have this bug. A record under load first showed one version of a file with two times, 68 ms apart, with no fault at that moment.

**Cause.** By reading, and borne out by the control: `carry_published_times` in `src/run/runtime/vfs/late_times.cc` sends a `kCarriesTime` mutation
for each file that was written after the renamed one. `BatchStamper::is_late` restamps it because a colleague has read that very file, even if the
rename is not late. Nothing checks that others have not seen the saved time, nor that the guesses behind the file still hold.

**Fix.** A carried time moves only after a late rename: see [the same bug, as a record showed it](a-rename-moved-times-that-colleagues-had-seen.md),
which also has the case that is left.

**Cost.** None.

**Test.** `tests/system/files/test_times_carried_by_a_rename.py`.

**Wrong guesses.** That a script with `mv` would show it. That one was rolled back over its folder, and came out right. So did two runs of the program
with no cut.
