# One user could use up the inode numbers for good

Bug: s3, sequencer1
Found by: the review that listed the bugs, and a developer who was fixing or testing that area

**How it showed.** A user asked for 8.4 million ranges of numbers in under a minute. After that nobody's client could
start, even after a restart. From the code (sequencer1): 2,048 honest users who each start 65 clients in one term of a
sequencer would have done the same.

**Cause.** A range is its user's for ever, and nothing counted them by user. From his 65th range in a term a user got an
extent of 4,096, of which the share has 2,048.

**Fix.** The root volume counts what each user has had, with the ranges that were passed over for him, and refuses him
once that is half as many as are left. A fixed cap would be too small for a farm's one account or too large for 2,400
users; this one leaves something for a newcomer after dozens of attackers. Only 65 ranges within a minute now lead to an
extent.

**Cost.** A new table, `R`, from version 8. One uid can start clients 2.8 million times, where all together could 8.4
million times. What was taken before the upgrade is not counted.

**Test.** `OneUserCannotUseUpTheSharesNumbers` in `tests/hostile`, and `tests/unit/server/numbers_test.cc`.
