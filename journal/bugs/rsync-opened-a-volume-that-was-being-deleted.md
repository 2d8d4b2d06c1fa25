# rsync opened a volume that was being deleted

Bug: known7
Found by: the review of the known issues

**How it showed.** Root ran `rsync -a` into a volume during `ahead volume delete` without `--destroy`. Both succeeded, and the files were gone.

**Cause.** The seal was only a mode, and rsync sets the mode of its target.

**Fix.** The deletion also sets a time of access that no folder has. Such a root takes only a change of owner, mode and time at once, which no system
call makes. `ahead volume rename`, which gives a deletion up, loosens it. Refusing any change to mode 1000 would have trapped whoever set that by
hand. A server of an earlier release does not keep the rule.

**Cost.** None.

**Test.** `test_what_root_copies_into_a_volume_that_is_being_deleted_as_empty_is_kept_or_refused`.

**Also looked at.** `chown` and `setfacl` opened it too, and meet the same rule.
