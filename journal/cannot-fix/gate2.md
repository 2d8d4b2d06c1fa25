# Root can pass the guard of a job's `$TMPDIR`

Bug: gate2

**What is wrong.** Changes to the share overtake those to a guarded `$TMPDIR`, since whoever comes by its path is held until both are made. Root can list the folder above it, and go down the hidden path. There it may find a flag on the share saved,
and the temporary file that came before the flag still missing. It never finds anything from a wrong guess.

**The way round.** Use the path in `$TMPDIR` itself, or run `chmod 700 $TMPDIR` in the job, which opens the folder.

**Proof.** The job's confirmed files must be real files on a local disk, or locks, mappings and watches there could not be the kernel's own once the folder is opened. No mode, mount or namespace that an ordinary user can make keeps root from
a file on a local disk: it can bind the disk elsewhere, or go by `/proc/PID/cwd` and `/proc/PID/fd`. None of those asks the job. Files without a name, made with `O_TMPFILE` and linked when the folder is opened, would leave root no path to come by. But a folder cannot be made so,
and such files would be lost with their holder, though changes to the share that follow from them are saved. So either root can look unannounced, or no change to the share may overtake one to `$TMPDIR`.
The second is an open folder, where each compiler's temporary file costs a round trip: [120 small compilations took 4.0 s for 1.4](../tmpdir-after-sudo.md).

**Test.** `test_root_finds_no_flag_before_its_file_by_the_hidden_path` in `tests/system/local_disk/test_guarded_tmpdir.py`.
