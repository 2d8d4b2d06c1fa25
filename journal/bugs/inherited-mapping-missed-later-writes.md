# A mapping of an inherited file missed the job's later writes

Bug: alocal4
Found by: a tester of the fix for tclient3

**How it showed.** A job mapped its standard input, a file of the share, and then wrote that file by name, or stored to a second mapping.
The first mapping kept the old bytes.

**Cause.** Such a mapping is the kernel's, and the job's writes do not pass through the kernel. Only a file that was inherited for writing
was kept on the mount.

**Fix.** So is one that is mapped shared. Once the job keeps 128 files there, a further one stays only while it is mapped, like one that the job has opened itself.

**Cost.** The job's later uses of that file wait, as on the mount. With 256 files on the mount at once, such an `mmap` fails with `ENFILE`, as others do.

**Test.** The `mapping, then` cases in `tests/system/files/test_inherited_files.py`, alone and with many other files.
