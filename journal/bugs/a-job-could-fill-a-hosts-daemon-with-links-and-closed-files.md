# A job could fill a shared host's daemon with links and closed files

Bug: none listed
Found by: a reading of every message that is new since 0.2.0

**How it showed.** A program that probed 3,000 made-up volumes through the daemon's socket left the daemon about 5 MiB larger, and there are four billion such numbers. One that kept
saying that it had rejoined, each time with other files open, made it grow slowly: by 5 MiB in 12 s on a busy machine, beyond the budget for its questions.

**Cause.** Messages that "hold only numbers" passed unchecked, by a catch-all. `AskLink` then gained the number of a volume, for which the router makes a link that never ends. `OpenFiles`
gained a flag by which its files were noted until the job ended, with no cap. The handles that a clone lists had none either.

**Fix.** The volume must be one that can exist. Each kind of message now has a check of its own, so a new one does not compile without. At most 800,000 files are noted for all of a
user's jobs, and 4 million handles.

**Cost.** Watchers hear no `IN_CLOSE_WRITE` for further files, as in an import of more than that many. A clone of a larger tree can fail on a colleague's file that is removed meanwhile.

**Where else we looked.** Closes that are told to the servers count as their user's part of the log. Warnings, kept handles, read times, floors and long writes have caps or fixed sizes.
The servers' [watches](watches-on-many-connections-filled-a-server.md) and [turns](one-user-could-fill-the-tables-of-turns-holds-and-leases.md) did not.

**Test.** `test_a_job_that_probes_a_volume_which_cannot_exist_is_refused`, and `tests/unit/client/closed_files_test.cc`. `tests/fuzz/sockets_fuzzer.cc` sends every field of every message,
but too few of them to notice slow growth.
