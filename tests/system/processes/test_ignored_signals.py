"""Signals that are ignored while a right guess is open. No fault, no rollback."""
import pytest
from harness import PYTHON, local

PRELUDE = r'''import ctypes, errno, os, signal, socket, struct, sys, threading, time
libc = ctypes.CDLL(None, use_errno=True)
def ignore(number): os.path.exists(str(time.time())), signal.signal(number, signal.SIG_IGN)
'''
TIMEOUT = r'''
ours, theirs = socket.socketpair()
ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 0, 200000))
%s(signal.SIGALRM), signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
print(libc.recv(ours.fileno(), ctypes.create_string_buffer(4), 4, 0), errno.errorcode[ctypes.get_errno()])'''
CASES = {
    "timeout": TIMEOUT % "ignore",
    "timeout-control": "signal.signal(signal.SIGALRM, signal.SIG_IGN), libc.syncfs(os.memfd_create('')), time.sleep(1)" + TIMEOUT % "ignore",
    "fault": r'''if not os.fork(): ignore(signal.SIGFPE), os.kill(os.getpid(), signal.SIGFPE), print("alive"), libc.div(1, 0)
print(os.wait()[1] & 127)''',
    "queue-through-execve": r'''ignore(41), signal.pthread_sigmask(signal.SIG_BLOCK, [41]), [os.kill(os.getpid(), 41) for _ in range(3)]
os.execl(sys.executable, "python3", "-c", "import signal; print([bool(signal.sigtimedwait([41], 0)) for _ in range(4)])")''',
    "another-threads-queue": r'''go, done = threading.Event(), threading.Event()
def other():
    signal.pthread_sigmask(signal.SIG_BLOCK, [41]), signal.pthread_kill(threading.get_ident(), 41), go.set(), done.wait(), print(signal.sigpending())
thread = threading.Thread(target=other)
thread.start(), go.wait(), ignore(41), done.set(), thread.join()''',
}


@pytest.mark.parametrize("case", CASES)
def test_an_ignored_signal_disturbs_nothing(lab, case):
    (lab.scratch / "program.py").write_text(PRELUDE + CASES[case])
    script = f"exec {PYTHON} -u {lab.scratch}/program.py"
    assert lab.client("client", "60ms").run(script, timeout=15).output == local(script, lab.scratch).output


def test_the_signals_that_common_programs_ignore_cost_no_wait(lab):
    """make's posix_spawn, gcc, Perl, Python and nohup each ignore some."""
    script = f"""echo 'int main() {{}}' >a.c; printf 'a: a.c\\n\\tcc a.c -o a' >Makefile; make -s
        touch p; perl -e 1; touch q; {PYTHON} -c 1; touch r; nohup true </dev/null >/dev/null 2>&1"""
    assert "ignoring a signal" not in lab.client("client", "300ms").run(script).stats["waits"]
