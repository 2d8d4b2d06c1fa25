# `seekdir` invented names

Bug: m23
Found by: the review that listed the bugs

**How it showed.** After names had been added and the program had gone back to the start, `seekdir` to earlier places gave
names that never existed.

**Cause.** A place was a byte offset in a copy of the listing, and a read from the start replaced that copy.

**Fix.** A place is the index of an entry, and a new pass leaves each name that is still there in its place.

**Cost.** A string for each name of an open folder.

**Test.** `test_seekdir_invents_no_name`.
