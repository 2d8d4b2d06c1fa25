# "ok" came before standard output on the share was saved

Bug: term16
Found by: a tester of a job's input and output

**How it showed.** `ahead run -- sh -c 'cat data; echo ok >&2' >file` said "ok" a round trip before a colleague could read the file. On a
cut link the bytes were never saved.

**Cause.** The supervisor wrote the file through the mount, which saves in the background, and went on to other streams.

**Fix.** It saves before output to any other stream, and before a local close or unlock. A close that outsiders can see waits for such
output too, since a socket closes when its last checkpoint goes, which is before the output is made. That saving now counts as waiting, for
the notice and `--patience`. Saving only after a close was rejected: `dup2`, `execve` and death close files too.

**Cost.** A round trip each time that a job turns from such a file to another stream. Logs in append mode, as under `make`, pay nothing.

**Test.** `test_an_ok_follows_the_saving_of_standard_output_on_the_share`, and the two after it.
