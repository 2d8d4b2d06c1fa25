# A job's descriptor lost its rights to a read-only file

Bug: f8
Found by: the review that listed the bugs

**How it showed.** `splice`, a large shared mapping and a program on the plain mount got `EACCES` on a descriptor that had
created a file of mode 0444.

**Cause.** For such calls the job opens the file again through the mount, by its number, and the mount judged that as a new
open.

**Fix.** The mount lets a file's owner open it by number whatever its mode. She could change the mode anyway. Anybody else is
still refused once the mode forbids it, as on NFS.

**Cost.** None.

**Test.** `test_a_descriptor_keeps_its_rights_whatever_the_mode_of_its_file` and the next test in
`tests/system/files/test_file_details.py`.
