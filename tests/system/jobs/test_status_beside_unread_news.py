"""P13: `ahead run` returns the command's status."""
import os
import subprocess

import pytest
from harness import BIN, local

# Just before the supervisor tells the status, `ahead run` gets a signal, and has passed it on.
LATE_SIGNAL = """#include <poll.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void* bytes, size_t size) {
  if (size == sizeof(int) && *(const int*)bytes == 7 << 8) {
    struct pollfd news = {fd, POLLIN};
    link(MARK ".c", MARK), kill(getppid(), SIGUSR1), poll(&news, 1, -1), kill(getppid(), SIGSTOP);
    syscall(SYS_write, fd, bytes, size), dup2(0, fd), kill(getppid(), SIGCONT);
    return size;
  }
  return syscall(SYS_write, fd, bytes, size);
}"""


@pytest.mark.unsanitized
def test_the_status_arrives_though_the_supervisor_leaves_a_message_unread(lab):
    (lab.scratch / "late.c").write_text(LATE_SIGNAL)
    local(f"""cc -w -shared -fPIC -DMARK='"{lab.scratch}/late"' late.c -o late.so""", lab.scratch)
    job = subprocess.run([BIN / "ahead", "run", "--", "sh", "-c", "exit 7"], cwd=lab.client("office").mount,
                         env={**os.environ, "LD_PRELOAD": f"{lab.scratch}/late.so"})
    assert (job.returncode, (lab.scratch / "late").exists()) == (7, True)
