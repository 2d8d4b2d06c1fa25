# An NFS machine that was cut off writes without its flock

Bug: kernel6
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** A script on an NFS machine takes `flock` on a counter and reads 0. Its machine is cut off from the gateway until the lock ends, and a colleague counts to 3 under the lock.
The machine returns, and the script's `dd` opens the file again and saves 1, with no error. Through the locked descriptor it fails, rightly.

**Cause.** By reading: `ahead-gateway` expires the silent machine, and the NFS server releases its locks in the ordinary way (`OpenFiles::lock`), so the daemon fences nobody. The NFS client marks only the open file on which `flock` was called.

**Fix.** An unlock that none of the NFS server's own threads makes is an expiry: it comes from the script, or from the kernel's worker. Before it lets go, the daemon notes on disk the user, the file and the machines that
are silent. Once such a machine is back under a new client id, that user is fenced in that file, as after a restart. A fence from the expiry on would last for ever if the machine never came back.

**Cost.** A machine that had crashed cannot be told from one that was cut off. So for two minutes after its return is noticed, that user's first open of the file gives `EIO`.

**Test.** `test_the_holder_of_a_flock_whose_machine_was_cut_off_overwrites_nobody` in `tests/nfs/outages_and_rivals.py`.

**Wrong guesses.** I expected a long outage of the servers to expire the machine too. After 240 s it had not, and the holder was fenced.
