# A job followed links that the kernel refuses

Bug: s22, f17
Found by: the review that listed the bugs

**How it showed.** A link that another user had planted in /tmp made a job overwrite its own user's file, on a `nosymfollow` mount
and with `fs.protected_symlinks`. By reading, `protected_regular`, `protected_fifos` and `protected_hardlinks` were passed by too.

**Cause.** The runtime reads a link and goes on by itself, opens an existing file without `O_CREAT`, makes FIFOs its own, and
links files of the share without the kernel.

**Fix.** `vfs/protections.cc` picks out the calls that a rule could concern, and the kernel decides those, on local disk and on
the share. For a link it is asked with `openat2` and `RESOLVE_NO_SYMLINKS`, which applies the rule without following.
`nosymfollow` is read from the folder's mount. Nothing reads the settings themselves.

**Cost.** Four more system calls for each local link that is followed by hand. The calls that a rule concerns wait.

**Test.** `tests/system/files/test_protected_names.py`, where a seccomp filter stands in for the settings, and
`test_a_job_follows_no_symlink_that_the_kernel_would_refuse`.
