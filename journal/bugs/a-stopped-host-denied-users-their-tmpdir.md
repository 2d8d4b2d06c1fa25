# A stopped shared host denied users their own $TMPDIR

Bug: E1
Found by: a recorded history, once a daemon's end no longer excused a job's errors

**How it showed.** While the daemon was stopped, a look at a guarded `$TMPDIR` gave `EACCES`, where the manual says `ENOTCONN` or `ELOOP`.

**Cause.** The folder beneath the gate's mount had mode 0700. On a shared host it is root's, so no user got as far as the link that gives `ELOOP`.

**Fix.** On a shared host everybody may search it. It holds only that link.

**Cost.** None.

**Test.** `test_a_user_is_not_denied_their_own_tmpdir_while_the_daemon_is_stopped`.

**Where else we looked.** The audit still forgave every failure of a job whose daemon was killed. It now forgives only a run on the mount, one that takes locks, and one that had not begun.
