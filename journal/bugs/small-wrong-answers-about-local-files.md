# Small wrong answers about local files

Bug: local3, local4, local5, local6, local7
Found by: the review that listed the bugs (local3, local6, local7), and the author of the fix for k20 (local4, local5)

**How it showed.** The size and offset of an inherited log left out an outsider's line while the job's output was held
(local3). A job that watched a folder in its `$TMPDIR` heard a `mkdir` as a move, and a close under a number (local4).
`statx` of a file with held changes had no time of birth, and of a terminal no device (local5). `fstatfs` gave the first
volume's size for any volume (local6). Once in 130 races, a held creation in `$TMPDIR` ended the job with `EEXIST` (local7).

**Cause.** The end was counted from before the outsider wrote. Files in the job's own folders are made without names. The
answer was built from a `stat`. The figures at hand were given without asking whose they were. An `open` with `O_CREAT` that
was left to the kernel kept others from holding that name only if it had been absent at its look.

**Fix.** If the kernel's end is not the one expected, the call waits. A watch in the job's own folders makes them count as
any other. The kernel supplies the rest of a `statx`. Other volumes are asked. Every such `open` keeps the others out.

**Cost.** A job that sets such a watch pays for `$TMPDIR` as for any local folder until it ends. `find` in a later volume
waits a round trip every 5 s.

**Test.** `test_a_job_that_watches_its_own_folder_hears_what_linux_would_tell` and the two after it in
`tests/system/local_disk/test_outsiders_view.py`, and `test_a_descriptor_tells_the_size_of_its_own_volume` in
`tests/system/volumes/test_quotas.py`.
For local7, `test_an_open_that_waits_does_not_make_a_name_that_has_been_promised_meanwhile` in `tests/system/local_disk/test_local_files.py`.
