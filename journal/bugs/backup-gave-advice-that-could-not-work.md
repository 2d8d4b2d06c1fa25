# A backup that met a lost volume gave advice that could not work

Bug: uops5
Found by: a tester of the operator's tools

**How it showed.** Group 1 had gone back in time and lost a volume, which lay in a surviving one that came back as `chip.found-1`. Every backup then failed,
as it must while a volume is lost, and said to restore `chip.found-1/rtl`. No backup has that path.

**Cause.** The message knew only of volumes that can be brought back.

**Fix.** It also names the command that gives the volume up.

**Cost.** None.

**Test.** `test_a_backup_says_how_to_give_up_a_lost_volume_whose_path_is_in_no_backup`.
