# A copy to a local file in append mode overwrote its start

Bug: f3
Found by: the review that listed the bugs

**How it showed.** `sendfile` or `splice` from an inherited descriptor to a file opened with `O_APPEND`, as Rust's `io::copy`
tries first, succeeded and overwrote the file.

**Cause.** The kernel's description of a local file lacks `O_APPEND`, and the call was passed on before the job's own flag
was tested.

**Fix.** The flag is tested first, and gives `EINVAL` as in Linux.

**Cost.** None.

**Test.** `test_a_copy_from_standard_input_to_a_local_file_in_append_mode_overwrites_nothing`.
