# A client for RHEL 8 and 9

Chip-design tools are supported on RHEL 8 (glibc 2.28, Linux 4.18, OpenSSL 1.1.1) and 9 (2.34, 5.14). Our programs needed glibc 2.36, GCC 12's
libstdc++, OpenSSL 3 and libfuse 3.14. No RHEL was at hand. [What was tried](#what-was-and-was-not-tried) is at the end.

## Linking

| Option | Verdict |
|---|---|
| A static link | Not built. The client looks up users, groups and hosts, which at such a firm come from SSSD or LDAP through NSS modules. A static glibc 2.36 would load the machine's modules, and with them a second, older libc. Without the modules an administrator's `user add` and `quota` know nobody. |
| Carry glibc and its loader | Not built. It too loads the machine's modules into a foreign libc, works at one path only, and takes glibc's security updates away from the machine's owner. |
| conda-forge's compiler and `sysroot_linux-64` 2.28 | Not built. Debian 12 has no micromamba, so `./dev package` would not work on a fresh machine. It needs a second compile of everything, the runtime included, by a compiler that the tests have not seen. |
| Debian's objects, linked with that sysroot | Needs micromamba too, and the same missing functions as the next. |
| Debian's objects, linked with stubs of glibc 2.28 | Chosen. |

glibc keeps every old version of each symbol, so `make-glibc-stubs` can tell from Debian's own what 2.28 offered. The same objects that the tests
run are linked a second time against those stubs, with Debian's static OpenSSL, libfuse, zstd, xxHash, Abseil, jemalloc and libstdc++. That is three links and no compiling, so it is part of
every build: whoever uses a newer function gets a link error at once. The sysroot is used only by a test, as the real thing to run on.

Reading the static libraries' undefined symbols showed how little is missing, and `newer_glibc.c` supplies it. Three parts are more than a system call:

- **Constructors.** Debian's start-up code leaves them to glibc 2.34, so on 2.28 none would run. `__libc_start_main` is wrapped.
- **`pthread_cond_clockwait`** (2.30) is behind every timed wait in C++. Turning the deadline into a time of day would stall the daemon when the clock is set
  back. Instead the variable is given the monotonic clock. On 2.28, `strace` shows a relative `FUTEX_WAIT`, and a wait of 300 ms took 300.
- **The unwinder** stays the machine's `libgcc_s`. libfuse cancels threads, for which glibc loads that library anyway, and Debian's static one needs 2.35.

A symbol that has moved into libc must be asked of its old library, since 2.28's loader insists on that. Hence stubs of `libpthread`, `libdl` and `librt`.

The price: a fix in OpenSSL or libfuse reaches RHEL only with a new RPM, and the carried OpenSSL ignores RHEL's crypto policies and FIPS mode.

`-DCLIENT_ONLY=ON` leaves out the server, and with it RocksDB and gRPC. It is off by default because the tests need a server.

## The kernel

Red Hat backports freely, so a version says nothing. `kernel_needs.cc` tries each of ten features with a call that has no effect, at the start of every job and in `ahead doctor`.
If one is missing, the job runs as with `--wait` and names it. A probe wants the very answer that the real call gives, so a sandbox's `EPERM` counts as missing too.

Jobs do not run ahead on a plain 4.18. This is from reading the runtime's uses, and no stand-in was built:

| Missing | The runtime uses it to | The stand-in |
|---|---|---|
| pidfds | Signal and watch a process that is not its child | A pid, which can be reused meanwhile. Not exact |
| `MADV_POPULATE_WRITE` | Know that a buffer can be written, while faults are blocked | Writing its bytes back, which can lose another thread's store. Not exact |
| Mount ids in `statx` | Tell a bind mount of the share from its origin | Open the file and read `/proc/self/fdinfo`: five calls for one, on the path of every local look-up |
| `faccessat2`, `openat2`, `close_range`, `epoll_pwait2`, a seccomp flag | | Older calls would do in most cases |

The first two might yield to more work, but the result could not be checked without such a kernel. Which of these RHEL 8.10 has could not be found out here. If it has all, jobs run ahead on it.

## What was and was not tried

- The RPM's programs on conda-forge's glibc 2.28 and 2.34, and on Debian's 2.36: a mount, a job with random rollbacks, an import and the doctor (`test_rpm.py`).
- Once, with those programs: 136 tests of the mount, jobs, transfers, shared hosts and stepped clocks on 2.28, and the installation guide, with users from LDAP, on 2.36.
- Linux 5.10 and 6.1, and the FUSE protocol of 4.18: see [older-kernels.md](older-kernels.md).
- A seccomp filter that withholds each feature but the mount ids, all calls after 4.18, and all after 5.14 (`test_older_kernels.py`). It cannot change the FUSE protocol, or what a call that succeeds does.
- **Not tried:** RHEL itself or its kernels, any real 4.18 or 5.14, installing with `dnf`, SELinux, SSSD, RHEL's `fusermount3` and systemd.
