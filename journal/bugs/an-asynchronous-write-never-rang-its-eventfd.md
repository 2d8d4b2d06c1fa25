# An asynchronous write never rang its eventfd

Bug: procs5
Found by: a tester of processes

**How it showed.** `qemu-io -i native` hung in a job, with no fault.

**Cause.** A job's eventfd lives in its shared memory. `io_submit` handed over the request's file but not `aio_resfd`, so the kernel counted in the placeholder.

**Fix.** `prepare()` hands the eventfd over too. By reading, ioctls that take an eventfd inside a structure (KVM, VFIO) still have this gap.

**Cost.** One more wait, in a call that waits anyway.

**Test.** `test_the_end_of_an_asynchronous_write_is_told_through_an_eventfd`.
