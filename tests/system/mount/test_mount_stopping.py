"""A daemon that is told to stop ends, whatever its mount is doing, and leaves no process behind."""
import os
import select
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BIN, PROGRAMS, eventually, local
from harness.rigs.callers import python
from harness.rigs.syncfs import helpers_of

STUCK = "a thread is stuck"
# The kernel keeps the readers' pages, so each write asks it what they hold.
BUSY = """
    file = os.open("log%d", os.O_RDWR | os.O_CREAT)
    os.pwrite(file, b"x" * 9000, 0)
    def repeat(call):
        while True:
            try: call()
            except OSError as error:
                if error.errno in (103, 107): os._exit(0)
    for call in [lambda: os.pwrite(file, b"record", 5000), lambda: open(f"/proc/self/fd/{file}").read()]:
        threading.Thread(target=repeat, args=[call]).start()
    print()"""


@pytest.mark.parametrize("kind", ["client", "shared_host"])
def test_a_daemon_stops_under_programs_that_write_and_read_on_through_errors(lab, kind):
    if kind == "shared_host" and os.geteuid() != 0:
        pytest.skip("a shared host's daemon needs root")
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    client = getattr(lab, kind)("farm")
    for _ in range(4):
        programs = [client.start_plain(python(lab, BUSY % number)) for number in range(3)]
        for program in programs:
            program.read_line()
        client.daemon("stop")
        for program in programs:
            program.finish()
        client.daemon("start")
    assert STUCK not in lab.logs()["farm"]


def stop_during_a_write(lab, seconds):
    """The write's thread is held up for so long, just before it asks the kernel about the cached pages."""
    local(f"cc -shared -fPIC -DSECONDS={seconds} -o late.so {PROGRAMS}/late_retrieve.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/late.so"]
    client = lab.client("client")
    writer = client.start_plain(python(lab, BUSY % 0))
    eventually(lambda: "held up" in lab.logs()["client"])
    client.daemon("stop")
    writer.finish()
    return client


def test_a_write_that_is_in_hand_at_the_stop_still_gets_its_answer_from_the_kernel(lab):
    client = stop_during_a_write(lab, 2)
    assert STUCK not in lab.logs()["client"] and os.listdir(client.mount) == []


def test_a_thread_that_is_stuck_does_not_keep_the_daemon_from_ending_or_the_next_from_starting(lab):
    client = stop_during_a_write(lab, 1000)
    assert STUCK in lab.logs()["client"]
    client.daemon("start")
    assert os.listdir(client.mount) == ["log0"]


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=lambda ending: ending.name)
def test_a_helper_that_was_stopped_ends_with_its_daemon(lab, ending):
    client = lab.client("client")
    helper, = eventually(lambda: helpers_of(client))
    with open(os.pidfd_open(helper)) as ended:
        os.kill(helper, signal.SIGSTOP)
        status = Path(f"/proc/{helper}/stat")
        eventually(lambda: status.read_text().split()[2] == "T")
        os.kill(int(status.read_text().split()[3]), ending)
        try:
            eventually(lambda: select.select([ended], [], [], 0)[0])
        finally:
            if not select.select([ended], [], [], 0)[0]:
                signal.pidfd_send_signal(ended.fileno(), signal.SIGKILL)


def test_a_holder_that_keeps_moving_to_a_new_process_is_fenced_after_a_restart(lab):
    client = lab.client("client")
    holder = client.start_plain(python(lab, f"""
        import select
        ctypes.CDLL(None).prctl(36, 1)  # PR_SET_CHILD_SUBREAPER
        if os.fork():
            try:
                while True: os.wait()
            except ChildProcessError: sys.exit()
        fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        os.chdir("/"), print()
        while not select.select([0], [], [], 0.002)[0]:
            if os.fork(): os._exit(0)
        try: os.mkdir("{client.mount}/late")
        except OSError as error: print(error.strerror)"""), stdin=subprocess.PIPE)
    holder.read_line()
    client.daemon("kill"), client.daemon("start")
    client.plain("mkdir {1..30}")
    holder.tell()
    assert holder.finish().output == "Input/output error\n"


def test_the_bare_folder_does_not_show_to_a_job_that_has_yet_to_rejoin(lab):
    client = lab.client("client")
    script = f"echo; read; touch {client.mount}/new; echo $? >{lab.scratch}/status"
    job = client.start(f"cd /; {BIN}/ahead run --wait -- bash -c '{script}'", stdin=subprocess.PIPE)
    job.read_line()
    supervisor, = [int(note.split("-")[0]) for note in os.listdir(client.folder / "state/jobs")]
    os.kill(supervisor, signal.SIGSTOP)
    try:
        client.daemon("stop"), client.daemon("start"), client.daemon("stop"), job.tell()
        assert eventually(lambda: (lab.scratch / "status").exists() and (lab.scratch / "status").read_text()) == "1\n"
    finally:
        os.kill(supervisor, signal.SIGCONT)
    client.daemon("start")
    job.finish(None)
