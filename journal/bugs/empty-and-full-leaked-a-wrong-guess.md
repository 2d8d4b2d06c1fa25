# "Empty" and EAGAIN let a wrong guess out

Bug: r3
Found by: the review that listed the bugs

**How it showed.** Under a wrong guess a child took a pipe's only token, filled the pipe or set `O_NONBLOCK`. Its parent was
told "not readable" or `EAGAIN`, printed that, and was never rolled back.

**Cause.** Only bytes counted as something learned from another process.

**Fix.** "Empty" depends on the reads, "full" on the unread writes, and `EAGAIN` on the last change of flags, for pipes,
sockets, eventfds and terminals alike. A poll depends on them only when it returns, so `make` asleep on its job server pays
nothing. That there is room was left to depend on nothing, which [lost data](a-writer-outran-a-reader-that-went-back.md).

**Cost.** A checkpoint, at most, for a poll that returns while a speculative process has read one of its channels.

**Test.** `test_who_finds_a_channel_empty_or_full_because_of_a_wrong_guess_goes_back` in `tests/system/channels/test_channel_answers.py`.
