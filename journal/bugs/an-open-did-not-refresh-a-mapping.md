# An open did not show a colleague's save in a mapping

Bug: outage9
Found by: a tester of outages

**How it showed.** A job opened a file that it had mapped, after a colleague had saved it. The mapping showed only the first such change.

**Cause.** A job's `open` refreshed only mappings that were still copies. The kernel drops its own pages at an `open` on the mount, and the job made none.

**Fix.** An `open` of a file that the job has mapped also opens it on the mount. So does a `stat`, which saves the stores first: the mount gives a file the time of its stores only then.
Leases had hidden that, and `test_a_mapping_agrees_with_calls_and_with_other_processes` found it once they had gone.

**Cost.** A round trip or two for each such call.

**Test.** `test_a_shared_mapping_shows_a_colleagues_save_at_an_open`.
