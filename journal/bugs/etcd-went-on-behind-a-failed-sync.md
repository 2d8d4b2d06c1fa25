# etcd went on behind a failed sync

Bug: review7
Found by: a reviewer

**How it showed.** Each of three disks failed one write, at different times. After a later power cut the group had lost saved files, or found no
sequencer.

**Cause.** etcd ends at a failed sync. We started it again on the same files. It read the failed record from the page cache, where it counted as
clean, and appended behind it. The disk had a hole there.

**Fix.** Before each start, the member's newest log file and the two head pages of its database are written over themselves and synced. That needs no
room, and a crash in the middle changes no byte. If it fails, the member counts as having failed. Rebuilding the member instead would not do: that
needs the others to be working, and shared storage fails them all at once.

**Cost.** Up to 64 MB are read and written at each start of a member.

**Test.** `test_a_cluster_outlasts_a_power_cut_after_passing_write_errors`.

**Also looked at.** A single server's log, blobs and packs already write afresh whatever an earlier process left.
