# A running daemon never read renewed credentials

Bug: a18
Found by: the review that listed the bugs

**How it showed.** Once the old ones had expired every call failed with EIO, while `ahead doctor`, which read the new files, found
no fault.

**Cause.** The daemon read them only when it started.

**Fix.** It looks in the folder each time that it dials, and presents what is there if that is valid, from the same authority and
for the same uid. A shared host does so for each of its users.

**Cost.** Four small files are read for each connection.

**Test.** `tests/system/operating/test_procedures_of_the_guide.py`: `test_renewed_credentials_are_used`, and the same for a shared host.
