# A paused virtual machine read stale data

Bug: lease1 (B7 in the list of promises)
Found by: the promise check

**How it showed.** A client was paused with its clock standing still, a colleague waited out its term and saved a write, and the client,
once resumed, read the old bytes for the rest of that term. `./dev history --harsh` found it six times.

**Cause.** A lease ends by the client's `CLOCK_BOOTTIME`. So does a hold on a job's guesses, which had the same hole.

**Fix.** We found no way to notice such a pause. A hypervisor may stop every clock that a program can read, KVM's "guest stopped" flag
reaches only the kernel's watchdogs, and a generation id changes only with a snapshot. Asking anything outside is the round trip that a lease
is there to save. So a client in a virtual machine takes no leases and asks for no holds until its configuration says
`clock_keeps_running = true`, and `ahead doctor` says so. Dates need nothing: a clock that stands still only makes them earlier.

**Cost.** Speed, in a virtual machine without that line: each call on the plain mount takes a round trip, and so does each turn of a job that
changes local disk and then reads the share (`--private` avoids that). The lab sets the key, since its servers stop when its clients do.

**Test.** `tests/system/cache/test_paused_machines.py`. The history's stopped clock now strikes a client that has not been given that word.
