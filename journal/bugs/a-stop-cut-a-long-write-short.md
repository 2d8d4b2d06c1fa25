# A stop cut a job's long write short

Found by: jobs that repeated one kind of call through stops and kills of their daemon

**How it showed.** At an orderly stop, a `pwrite` of 3 MiB to an inherited file returned 1 to 3 MiB. So did a long `write` or `pwrite` to a file that the job had mapped, in 4 runs of 4.
The count was true, but many programs take it for a full disk.

**Cause.** A stopping daemon refuses the later requests of a call. The runtime made the rest of a short transfer only for `write` and `writev`, and only to an inherited file.

**Fix.** It also does so for `pwrite`, `pwritev` and a `pwritev2` without flags, and for a mapped file. An append stays short, since another's might come between its parts.

**Test.** `test_a_long_write_goes_on_from_its_middle_only_after_an_orderly_stop` and `test_a_stop_does_not_cut_short_a_long_write_to_a_mapped_file`.
