# A rolled-back reader could not fetch its pipe again

Bug: adopt1
Found by: CI, once

**How it showed.** Under `--chaos`, `valgrind cat file | cat` ended with "cat: -: Too many open files". With 28 labs at once that took 12 of about 700 runs with gdb, strace and valgrind,
and 6 of 200 with valgrind on the programs of `43554922`.

**Cause.** A pipe that a plain program inherits becomes the kernel's, and each holder fetches its real end from the supervisor. The supervisor closes its copy once all have done so for good.
A rollback brought back a holder's placeholder, but left `Hold::adopted_at`. As soon as that checkpoint was gone, the supervisor closed the end that the holder still needed.

**Fix.** A rollback to a checkpoint from before the fetch clears the mark. A checkpoint takes a position of its own, so one from after the fetch is strictly later, and keeps it.

**Cost.** A walk over the holds of each process that is rolled back.

**Test.** `test_tracers_and_sandboxes_see_what_the_job_has_just_written`, which meets the window only by chance. With the fix it passed 390 of 390 under the same load. No test forces the window.
