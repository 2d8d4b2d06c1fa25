# A look at /proc came before the change before it

Bug: k13
Found by: the review that listed the bugs

**How it showed.** A job left a request on the share and found in `/proc` that the worker was alive. The worker had ended, and the share
had no request even afterwards.

**Cause.** All of `/proc` and `/sys` counted as a measurement, like the time of day, and was neither logged nor waited for.

**Fix.** The parts that tell what outsiders have done are a zone of their own, in which a look waits until its process is committed, by
path or through a descriptor: outsiders' processes, locks, sockets, System V objects, devices, and the members of a cgroup.
So do the table of mounts, cgroups, and the machine's settings. Libraries read a few of those as nearly every program starts, such as
`/proc/filesystems`, and each process of a build would wait. Those are logged like other looks, with a digest of their text (`Zone::setting`).

**Cost.** A round trip for such a look after a guess. A JVM, or whatever else reads its cgroup's limits, pays that as it starts. So do coreutils in a container
whose kernel has SELinux, where they read the mounts.

**Test.** `test_a_look_at_proc_follows_the_change_before_it` and the test after it, in `tests/system/local_disk/test_outsiders_order.py`.
Also `test_a_look_at_the_table_of_mounts_...` and the test after it.
