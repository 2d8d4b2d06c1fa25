# A long symlink before a long path was refused in a job

Bug: stress7
Found by: a tester who tried large sizes

**How it showed.** Every call gave `ENAMETOOLONG` if a link's target and the rest of the path passed 4,095 bytes together.

**Cause.** The walk joined them in one `Path`.

**Fix.** If they do not fit, the rest is put off until the target has been walked. The rests are kept in memory that is mapped for that walk, since
forty would not fit on the runtime's stack.

**What remains.** If such a target ends on local disk, the call is still refused.

**Cost.** None.

**Test.** `test_a_long_symlink_may_be_followed_by_a_long_path`.
