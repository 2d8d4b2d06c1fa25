# Root can open a job's pipe through `/proc`, and finds it empty

Bug: chan1

**What is wrong.** The bytes of a pipe between two processes of a job pass through the job's memory. If root opens that pipe through `/proc/PID/fd` from outside the job, it reads nothing, and does not count as a writer until it has written.
Every other user gets `EACCES`.

**The way round.** Feed a job through a FIFO or its standard input, or run it with `--wait`.

**Proof.** A reader that is rolled back must read the same bytes again, and no reader may get bytes from a wrong guess, so unconfirmed bytes cannot be in the kernel's pipe. To be exact, the job would have to learn of the open before
it returns, or the open would have to fail. Linux asks no process about an open of a pipe: inotify tells of it afterwards, when a nonblocking read may already have found nothing, and fanotify's permission events need `CAP_SYS_ADMIN`.
`CAP_DAC_OVERRIDE` passes every mode. Nor can the job count the kernel's writers at the end of the file, since every checkpoint holds that end too.

What is left is to make every pipe the kernel's from the start, so that each write to one waits for the writer's guesses. That is what `--wait` does.

**Test.** The cases `reader_through_proc` and `writer_through_proc` in `tests/system/test_process_deviations.py`.
