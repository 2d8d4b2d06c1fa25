# `--explain` blamed local disk for relayed output

Bug: explain-relayed
Found by: running a chatty script twice

**How it showed.** Under `--relay-output` into a pipe, over 60 ms, a script that prints and writes 30 times took 87 ms, and 2.0 s when it ran again.
`--explain` said that it alternated with local disk, and promised a list of directories that never came.

**Cause.** The second run overwrites its results, and that waits for earlier output even if it is relayed. The advice knew only output in step and local disk.

**Fix.** A job that has relayed output is told so, and to remove its old results first. The wait itself keeps `tar --remove-files` safe, and stays.

**Cost.** None.

**Test.** `test_overwriting_between_lines_of_relayed_output`.
