# A look at /proc came before the change before it

Bug: k13

**How it showed.** A job left a request on the share and found in `/proc` that the worker was alive. The worker had ended, and the share
had no request even afterwards.

**Cause.** All of `/proc` and `/sys` counted as a measurement, like the time of day, and was neither logged nor waited for.

**Fix.** The parts that tell what outsiders have done are a zone of their own, in which a look waits until its process is committed, by
path or through a descriptor: outsiders' processes, locks, sockets, System V objects, devices, and the members of a cgroup.
The table of mounts and the machine's settings (`/proc/sys`, `/sys/kernel`, a cgroup's limits) are **still unordered**. Libraries read
them as nearly every program starts, so each process of a build would wait.

**Cost.** A round trip for such a look after a guess.

**Test.** `test_a_look_at_proc_follows_the_change_before_it` and the test after it, in `tests/system/test_outsiders_order.py`.
What is left has an expected failure, `test_a_look_at_the_table_of_mounts_follows_the_change_before_it`.
