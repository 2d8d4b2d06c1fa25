# An NFS machine that was cut off writes without its flock

Bug: kernel6
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** A script on an NFS machine takes `flock` on a counter and reads 0. Its machine is cut off from the gateway until the lock ends, and a colleague counts to 3 under the lock.
The machine returns, and the script's `dd` opens the file again and saves 1, with no error. Through the locked descriptor it fails, rightly.

**Cause.** By reading: `ahead-gateway` expires the silent machine, and the NFS server releases its locks in the ordinary way (`OpenFiles::lock`), so the daemon fences nobody. The NFS client marks only the open file on which `flock` was called.

**Fix.** None yet. Before it expires a machine, the script could read its locks from `/proc/fs/nfsd/clients/N/states` and tell the daemon, which would fence those users in those files as for gateway1.

**Test.** `test_the_holder_of_a_flock_whose_machine_was_cut_off_overwrites_nobody` in `tests/nfs/outages_and_rivals.py`.

**Wrong guesses.** I expected a long outage of the servers to expire the machine too. After 240 s it had not, and the holder was fenced.
