# One user's look-up failed another's getcwd for good

Bug: m9
Found by: the review that listed the bugs

**How it showed.** On a shared host, Eve looked up a name in a folder that had been closed from above. Alice stood in the
folder of that name, and her `getcwd` failed until somebody walked that path.

**Cause.** Eve was told that the name was absent, so the kernel dropped it for everybody. The other users' folders were
looked up again only after an error.

**Fix.** They are after "absent" too. And a folder that is out of reach no longer gives that answer (p1).

**Cost.** None.

**Test.** `test_one_users_refused_look_up_does_not_fail_anothers_getcwd`.
