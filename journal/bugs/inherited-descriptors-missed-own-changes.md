# An inherited descriptor missed the job's own changes

Bug: tclient3
Found by: a tester of the client

**How it showed.** `ahead run sh -c 'echo more >>file; wc -c' <file` printed the old size. `sendfile` and `mmap` missed the
new bytes too, `fstat` missed a removal, and a process went on appending after its child had taken `O_APPEND` off.

**Cause.** Such a descriptor is the kernel's, and the job's changes do not pass through the kernel. `fstat` waited only for a
writable one. `sendfile` and `mmap` go by the size that the kernel remembers. Each process kept its own copy of `O_APPEND`.

**Fix.** `fstat` and `mmap` wait if the job holds changes of that file, and the kernel is made to ask for the size. A
process's copy of `O_APPEND` counts only while setting it is held.

**Cost.** A round trip in those cases.

**Test.** `tests/system/files/test_inherited_files.py`.
