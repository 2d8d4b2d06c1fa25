# A store that msync had saved was lost or torn

Bug: vfs11
Found by: a tester of a job's file calls

**How it showed.** A colleague wrote `STOPPED!` over `running1`. A job then stored `running2` to its mapping and called `msync`. The file read `STOPPED2`.

**Cause.** A job mapped a file of the share as a [lease](../borrowed-mappings.md): pages of its own, whose stores were found by comparing them with a shadow.
A byte that equalled the stale shadow was never sent.

**Fix.** Leases are deleted, and so are the private copies that stood for read-only shared mappings. Every shared mapping is the kernel's, through the mount, but for a snapshot's file.
The daemon starts the write-back of mapped files of up to 32 MiB once a second, since a job's stores are promised to leave that soon.

**Not built.** Guessing the file's content at each flush needs a checkpoint from before the stores, and a guess after each call leaves a gap until the next store.
Finding dirty pages by faults sends stale bytes beside the stores, unless every writer on the machine breaks the lease. Five other bugs had the same root, and each needed a rule of its own.

**Cost.** A process with such a mapping waits at every guess. SQLite in WAL mode pays round trips for each lock again: 10 inserts over 60 ms took 14.5 s (one run, on a busy machine),
where leases had done 20 in 0.19 s. With no delay, 100 took 4.6 s, and 4.8 s on the plain mount. Pages are saved whole, so a store undoes what another client has just written in its page.

**Test.** `test_a_store_that_msync_has_saved_is_in_the_file`.
