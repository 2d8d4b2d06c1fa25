"""What a writer may conclude from the room in a pipe, and pipes whose reader goes back."""
import os
import signal
import subprocess
import time

import pytest
from guess_rig import GUESSES, after_a_guess, guessing_python
from harness import BIN, local
from harness.stale import OLD, PAUSE


@pytest.mark.known_bug("procs1", controls=["control"])
@pytest.mark.parametrize("link", ["cut", "slow", "control"])
def test_a_writer_goes_back_with_a_reader_that_emptied_its_pipe_on_a_wrong_guess(lab, link):
    """P3, P4, P22, P27. `tar --remove-files -c src | tar -x -C dest`, just after a colleague has renamed `dest`. On Linux the
    second tar fails, the first gets SIGPIPE within its first file, and nothing is removed. In a job the second takes the whole
    archive under a wrong guess, and is rolled back alone. The first has removed every file by then, and that is saved: both
    copies are lost.

    A write does not depend on the reads that have made room for it (write_pipe(), Pipe::room())."""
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


@pytest.mark.known_bug("moves3", controls=["control"])
@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["ahead", "control"])
def test_a_pipe_holds_no_more_than_it_says(lab, flags):
    """P22, P27, P104. `tar --remove-files -cf - src | gzip >/dev/full`, or any reader that fails after a while. On Linux tar
    gets no further than 64 KiB beyond what was read. In a job it gets 512 KiB further, removes all those files, and may end
    with 0. No guess is wrong, and nothing is rolled back.

    A reader that hangs back for a busy writer stretches the pipe (read_pipe(), Pipe::stretch()), though F_GETPIPE_SZ still says
    64 KiB."""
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


@pytest.mark.known_bug("moves4", controls=["control"])
@pytest.mark.parametrize("end", ["sigterm", "kill", "outside", "control"])
def test_a_pipeline_that_is_interrupted_in_an_outage_keeps_one_copy(lab, end):
    """P22, P31, P3. `tar --remove-files -c /local/src | tar -x -C dest` while the link is down, and then SIGTERM or a kill.
    Every guess is right. The first tar has removed all its files for real, and the second one's work is dropped. A writer
    outside the job, as in `ssh host tar --remove-files -cz . | ahead run -- tar -xz`, does the same, since gzip empties the
    real pipe. With `--wait` the first tar blocks within its first file.

    It is the mistake of procs1, which thus needs no wrong guess: a writer does not depend on the reads that made its room
    (write_pipe())."""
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


@pytest.mark.known_bug("procs2", controls=["control"])
@GUESSES
def test_a_pipe_keeps_its_bytes_when_it_turns_real_after_its_reader_has_gone_back(lab, guess):
    """P1, P27, P30. A reader takes 8 MB from a pipe under a wrong guess, so its rollback leaves all of that unread, in a pipe
    of 64 KiB. If the pipe then goes to a plain program (`sudo`, `valgrind`, a 32-bit tool), every byte is dropped without a
    word, and the pipeline ends with 0.

    copy_bytes_into_kernel() asks for a scratch span of Pipe::unread() bytes, and gets an empty one if that is too large."""
    job = after_a_guess(
        lab,
        f"""{PAUSE}; head -c 8000000 /dev/zero |
                                 {{ read v <header; if [ $v = {OLD} ]; then cat >/dev/null; else setpriv cat >copy; fi; }}""",
        guess,
    )
    assert (job.status, job.errors) == (0, "")
    assert job.centre.plain("stat -c %s copy").output == "8000000\n"


@pytest.mark.known_bug("procs3", controls=["control"])
@pytest.mark.parametrize(
    "channel, guess", [("tcp", "wrong"), ("pair", "wrong"), ("tcp", "control")], ids=["tcp", "pair", "control"]
)
def test_a_job_outlasts_the_rollback_of_the_reader_of_a_channel_that_is_turning_real(lab, channel, guess):
    """P4, P16, P27. One process of a job sends 8 MB to another by TCP, and closes. The reader has made any wrong guess before.
    The whole job ends with 125: "cannot give one of the job's pipes or sockets to the kernel". So it does for a socket pair, a
    FIFO or a terminal that turns real then. On a busy machine the TCP reader may fall 64 KiB behind, which makes the connection
    the kernel's in time.

    The close turns the connection real, the rollback makes all 8 MB unread again, and refill() cannot put those in the kernel's
    socket."""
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


@pytest.mark.known_bug("procs21", controls=["control"])
@GUESSES
def test_a_program_reads_its_terminal_again_after_a_rollback(lab, guess):
    """P4, P27. A script types 30 KB at a program on a pseudo-terminal, as `expect` does, and the program has made a wrong
    guess. After its rollback it dies of SIGSEGV in its first read.

    All 30,000 keys are unread again (see procs1), and Typed in terminals.cc copies them to an array of 4,000 on the runtime's
    stack."""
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
