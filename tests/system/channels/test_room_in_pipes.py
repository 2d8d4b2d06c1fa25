"""What a writer may conclude from the room in a pipe, and pipes whose reader goes back."""
import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PYTHON, local
from harness.rigs.guess import GUESSES, after_a_guess, guessing_python
from harness.stale import OLD, PAUSE


@pytest.mark.parametrize("link", ["cut", "slow", "control"])
def test_a_writer_goes_back_with_a_reader_that_emptied_its_pipe_on_a_wrong_guess(lab, link):
    """P3, P4, P22, P27. `tar --remove-files -c src | tar -x -C dest`, just after a colleague has renamed `dest`. As on Linux,
    the second tar fails, the first gets SIGPIPE within its first file, and nothing is removed."""
    source = lab.scratch / "src"
    local(f"mkdir {source}; for n in 1 2 3 4; do head -c 1000000 /dev/urandom >{source}/$n; done")
    script = f"{PAUSE}; (cd {lab.scratch}; exec tar --remove-files -cf - src) | tar -xf - -C dest"
    if link == "slow":
        office, centre = lab.client("office", "80ms"), lab.client("centre")
        centre.plain("mkdir dest"), office.run("ls -lR")
        job = office.start(script, stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n"
        centre.plain("mv dest elsewhere")
        job.tell(), job.finish(None)
    else:
        job = after_a_guess(lab, script, "wrong" if link == "cut" else link, setup="mkdir dest", change="mv dest elsewhere")
        centre = job.centre
    assert "dest: Cannot open" in job.errors
    copies = os.listdir(source) if source.exists() else []
    assert sorted(copies + centre.plain("find elsewhere -type f -printf '%f '").output.split()) == list("1234")


@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["ahead", "control"])
def test_a_pipe_holds_no_more_than_it_says(lab, flags):
    """P22, P27, P104. With a reader that fails after a while, `tar --remove-files` gets no further than 64 KiB beyond what was
    read, even if that reader has hung back."""
    office, centre = lab.client("office", "80ms"), lab.client("centre")
    for source in "abcd":
        centre.plain(f"mkdir {source}; for n in $(seq 60); do head -c 8000 /dev/urandom >{source}/$n; done")
        office.run(f"ls -lR {source}; cat {source}/* >/dev/null")
        job = office.run(
            f"tar --remove-files -cf - {source} | {{ head -c 200000 | gzip >/dev/null; sleep 1; exit 1; }}", *flags, status=None
        )
        assert flags or job.stats["wrong_guesses"] == 0
        removed = 60 - int(centre.plain(f"ls {source} | wc -l", status=None).output)
        assert removed <= (200_000 + 65_536 + 10_240) // 8704 + 1
        if flags:
            break


@pytest.mark.parametrize("end", ["sigterm", "kill", "outside", "control"])
def test_a_pipeline_that_is_interrupted_in_an_outage_keeps_one_copy(lab, end):
    """P22, P31, P3. `tar --remove-files -c /local/src | tar -x -C dest` while the link is down, and then SIGTERM or a kill.
    Every guess is right, but the second tar's work is dropped. The writer may also be outside the job."""
    office, centre = lab.client("office", "80ms"), lab.client("centre")
    source = lab.scratch / "src"
    local(f"mkdir {source}; for n in 1 2 3 4; do head -c 1000000 /dev/urandom >{source}/$n; done")
    centre.plain("mkdir dest"), office.run("ls -lR")
    pack = f"tar -C {lab.scratch} --remove-files"
    if end == "outside":
        unpack = f"{BIN}/ahead run -- bash -c 'echo ready; exec tar -xzf - -C dest'"
        job = office.start_plain(f"{{ cd /; read; exec {pack} -czf - src; }} | {unpack}", stdin=subprocess.PIPE)
    else:
        job = office.start(
            f"cd {lab.scratch}; {PAUSE}; {pack} -cf - src | tar -xf - -C {office.mount}/dest",
            *["--wait"] * (end == "control"),
            stdin=subprocess.PIPE,
        )
    assert job.read_line() == "ready\n"
    office.link("--cut"), time.sleep(3)
    job.tell(), time.sleep(2)
    os.killpg(job.process.pid, signal.SIGTERM if end == "sigterm" else signal.SIGKILL), time.sleep(6)
    office.link("--heal"), job.finish(None, timeout=60), time.sleep(2)
    copies = os.listdir(source) if source.exists() else []
    assert set(copies + centre.plain("find dest -type f -size 1000000c -printf '%f '").output.split()) == set("1234")


@GUESSES
def test_a_pipe_keeps_its_bytes_when_it_turns_real_after_its_reader_has_gone_back(lab, guess):
    """P1, P27, P30. A reader takes 8 MB from a pipe under a wrong guess. After its rollback the pipe goes to a plain program,
    which must get every byte."""
    job = after_a_guess(
        lab,
        f"""{PAUSE}; head -c 8000000 /dev/zero |
                                 {{ read v <header; if [ $v = {OLD} ]; then cat >/dev/null; else setpriv cat >copy; fi; }}""",
        guess,
    )
    assert (job.status, job.errors) == (0, "")
    assert job.centre.plain("stat -c %s copy").output == "8000000\n"


@pytest.mark.parametrize(
    "channel, guess", [("tcp", "wrong"), ("pair", "wrong"), ("tcp", "control")], ids=["tcp", "pair", "control"]
)
def test_a_job_outlasts_the_rollback_of_the_reader_of_a_channel_that_is_turning_real(lab, channel, guess):
    """P4, P16, P27. One process of a job sends 8 MB to another and closes, which turns the channel real. The reader has made a
    wrong guess before."""
    job = after_a_guess(
        lab,
        guessing_python(
            lab,
            f"is_tcp = {channel == 'tcp'}\n"
            + """listener, pair = socket.create_server(("127.0.0.1", 0)), socket.socketpair()
gate, go = os.pipe()
def receive():
    peer, count = listener.accept()[0] if is_tcp else pair[0], 0
    pair[1].close(), os.read(gate, 1), is_fresh()
    while got := peer.recv(65536): count += len(got)
    print(count)
child = fork(receive)
time.sleep(0.2)
sender = socket.create_connection(listener.getsockname()) if is_tcp else pair[1]
pause(), os.write(go, b"x"), time.sleep(0.3)
for _ in range(2000): sender.sendall(bytes(4000)), time.sleep(0.002)
if not is_tcp: sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("qq", 100, 0))
sender.close(), wait(child)""",
        ),
        guess,
        seconds=8,
    )
    assert (job.status, job.output, job.errors) == (0, "8000000\n", "")


@GUESSES
def test_a_program_reads_its_terminal_again_after_a_rollback(lab, guess):
    """P4, P27. A script types 30 KB at a program on a pseudo-terminal, as `expect` does, and the program has made a wrong
    guess."""
    job = after_a_guess(lab, guessing_python(lab, """import termios
(master, slave), (gate, go) = os.openpty(), os.pipe()
modes = termios.tcgetattr(slave)
modes[3] &= ~termios.ECHO
termios.tcsetattr(slave, termios.TCSANOW, modes)
def read():
    os.read(gate, 1), is_fresh()
    print(sum(len(os.read(slave, 1000)) for _ in range(300)))
child = fork(read)
pause(), os.write(go, b"x"), time.sleep(0.2)
for _ in range(300): os.write(master, b"x" * 99 + b"\\n"), time.sleep(0.003)
print(wait(child))"""), guess, seconds=2.5)
    assert job.output == "30000\n0\n", job.errors


def test_a_reader_of_single_bytes_wakes_a_blocked_writer_once_for_each_page(lab):
    job = lab.client("client").run(f"""{PYTHON} -c 'import os, resource, sys
sleeps = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
os.write(1, bytes(65536)); before = sleeps()
for _ in range(4): os.write(1, bytes(4096))
print(sleeps() - before, file=sys.stderr)' | {PYTHON} -c 'import os, time
for _ in range(4 * 4096): os.read(0, 1), time.sleep(1e-5)
while os.read(0, 65536): pass'""")
    assert int(job.errors) < 1000
