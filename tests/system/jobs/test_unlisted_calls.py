"""A call, or an option of one, that the runtime does not know is not made on a guess."""
import pytest
from harness import eventually, local
from harness.stale import NEW, Stale, proc_file, processes

# It shows in its name what it has read, before the call and after it.
PROGRAM = r"""#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  char text[99] = {0}, *page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int udp = socket(AF_INET, SOCK_DGRAM, 0), device = open("/dev/urandom", 0), local = open(*words, 0), shared = open("calm", 0);
  int pair[2], size = 4, value = 0;
  socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
  write(1, "ready\n", 6), read(0, text, 1), read(open("header", 0), text, 98);
  prctl(PR_SET_NAME, "before"), syscall(CALL), prctl(PR_SET_NAME, "after");
  fputs(text, stdout);
  while (*text == 's') pause();
}"""
UNLISTED = ["500", "SYS_setfsgid, -1", "SYS_prctl, 9999", "SYS_arch_prctl, 9999", "SYS_madvise, page, 4096, 9999",
            "SYS_madvise, page, 4096, MADV_REMOVE, MAP_ANONYMOUS", "SYS_socket, 9999, 1, 0", "SYS_fcntl, shared, 9999",
            "SYS_fcntl, *pair, 9999", "SYS_ioctl, device, 9999", "SYS_ioctl, local, 9999", "SYS_ioctl, udp, 9999, 0",
            "SYS_ioctl, *pair, 9999, 0", "SYS_getsockopt, udp, 1, 9999, &value, &size",
            "SYS_getsockopt, *pair, 1, 9999, &value, &size", "SYS_setsockopt, udp, 1, 9999, &value, 4",
            "SYS_setsockopt, *pair, 1, 9999, &value, 4"]
LISTED = ["SYS_prctl, PR_GET_DUMPABLE", "SYS_madvise, page, 4096, MADV_DONTNEED",
          "SYS_getsockopt, udp, 1, SO_TYPE, &value, &size"]


@pytest.mark.parametrize("call", UNLISTED + LISTED)
def test_only_a_listed_call_runs_ahead(lab, call):
    (lab.scratch / "call.c").write_text(PROGRAM)
    local(f"cc -w '-DCALL={call}' -o call call.c", lab.scratch)
    stale = Stale(lab, f"exec {lab.scratch}/call")

    def names():
        return {proc_file(pid, "comm") for pid in processes(stale.job)} & {"before\n", "after\n"}

    if call in LISTED:
        eventually(lambda: "after\n" in names())
    else:
        assert eventually(names) == {"before\n"}
    assert stale.heal().output == NEW + "\n"
