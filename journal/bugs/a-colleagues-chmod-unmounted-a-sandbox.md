# A colleague's chmod unmounted what was mounted inside the share

Bug: libs1
Found by: a tester who read the kernel

**How it showed.** A `stat` just after a colleague's `chmod g+w` of a folder above took a tmpfs out of a sandbox, made a running program `(deleted)`,
and broke `getcwd`.

**Cause.** A guess on the way was wrong, so the last look-up gave `ESTALE`. The kernel was revalidating a name that it knew, and called
`d_invalidate`, which detaches every mount on it and below it.

**Fix.** If all that was wrong is the mode or owner of folders that the user may still search, the guesses are sent again with the new versions, and
the kernel hears of nothing.

**What remains.** If the path truly leads elsewhere, as just after a colleague has renamed a folder above, the last name is still dropped. So it is,
on Linux 6.1, for the `EIO` of a long outage.

**Cost.** None: it takes fewer round trips than the second walk did.

**Test.** `test_a_mount_on_a_folder_of_the_share_stays`, and the two after it.
