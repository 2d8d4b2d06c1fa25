# A nearly full single server with many volumes ends as it starts

Bug: disk3
Found by: a tester of full, slow and failing disks

**How it showed.** A single server with eight volumes is stopped cleanly, with its reserve of 150 MiB all but whole. The next start ends with "1.log: write: No space
left on device". A second start got through, in the one run that tried it. With the usual reserve of 1 GiB it takes over 32 volumes, and about 64 on average.

**Cause.** The copies were seen on the disk. `LocalLog::replay` writes each volume's last segment afresh, up to 32 MiB, even after a clean stop. The store keeps the
old file as a pack, and the copy stays until the first flush, 10 s later.

**Fix.** A last segment that the store has in full is left alone. Any other is cut and written again in place. The entries that the store lacks still
take their room in it.

**Cost.** None.

**Test.** `test_a_nearly_full_single_server_starts_again`, in
`tests/system/server_disks/test_disk_reserve.py`.

**Wrong guesses.** Segments were taken to be of 64 MiB, so the first test left too little in the last ones.
