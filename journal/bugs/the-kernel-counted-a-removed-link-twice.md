# The kernel counted a removed link twice

Bug: mnt8
Found by: a tester of the mount

**How it showed.** Two programs linked one file and removed their links, as ccache does. A fifth of the `link`s gave `ENOENT`.

**Cause.** A LOOKUP or GETATTR gave the kernel the new count before it had the answer to the UNLINK, after which it takes one off. It refuses to link an inode
whose count is 0.

**Fix.** A reply with the lower count waits until the remover has been answered and has run. That also goes for a rename onto one of several names.

**Other ways.** Showing the old count meanwhile would show it just after `unlink` has returned. Having the kernel ignore the reply would make it ignore the size
too.

**Cost.** None for a file with one name.

**Test.** `test_a_file_that_is_there_can_be_linked_while_another_link_to_it_is_removed`.
