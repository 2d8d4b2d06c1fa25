# A job read the machine's load from before its own change

Bug: order10. The rest is in [exempted-looks](../exempted-looks.md).
Found by: a reading of the known deviations of docs/system-calls.md

**How it showed.** A job made a folder on the share and read `/proc/loadavg`. An outsider changed the load, and then found no folder. The job had the old figure.

**Cause.** The machine's measurements in `/proc` were exempt from the order of looks, as is a load from libc's `gconv-modules.cache`.

**Fix.** A look at `loadavg`, `meminfo`, `stat`, `vmstat`, `pressure` and their like waits until its process is committed.

We also took out the exemption of libc's cache. Its test then passed, but every program that has a locale waited after any output before it, which
in a build is every compiler. Across 60 ms, 30 turns of `echo` and `sed` took 3.0 to 3.8 s for 2.2 s, and 30 of `sort` and `sed` took 5.4 s for 2.5 to 3.9 s.
`iconvconfig` replaces that file as a whole, and only a write in place shows the bug, so we put the exemption back. `sysinfo` was not tried: gcc calls it as it starts.

**Cost.** A round trip at such a look, if there are open guesses: in `free`, in a JVM as it starts, and in a `make -l` that reads `/proc/loadavg`.

**Test.** `test_a_look_at_what_nearly_every_program_reads_follows_the_change_before_it` in `tests/system/local_disk/test_outsiders_order.py`. The case of
libc's cache is expected to fail.
