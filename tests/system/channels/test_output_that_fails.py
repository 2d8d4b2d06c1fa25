"""Held output whose terminal, file or peer does not take it."""
import contextlib
import json
import os
import select
import signal
import socket
import struct
import threading
import time

import pytest
from harness import BIN, PYTHON
from harness.rigs.file import script_file
from harness.rigs.stream import AHEAD, ahead_or_waiting, started, with_original
from harness.terminal import Terminal


@pytest.mark.parametrize("setting", ["", "trap '' HUP;"], ids=["plain", "SIGHUP ignored"])
@ahead_or_waiting
def test_a_file_is_not_removed_when_the_terminal_that_was_to_get_its_copy_is_hung_up(lab, flags, setting):
    """P1, P22, P23. As under `ssh -t`, the terminal takes a little of 2 MB and is then hung up."""
    office, centre = with_original(lab)
    terminal = Terminal([AHEAD, "run", *flags, "--", "sh", "-c", f"{setting} cat original && rm original"], office.mount, {})
    terminal.expect("1000\r\n"), time.sleep(2), os.close(terminal.master)
    status = os.waitstatus_to_exitcode(os.waitpid(terminal.pid, 0)[1])
    assert (centre.mount / "original").exists() and status != 0, status


@pytest.mark.parametrize("size", [100, 2000, 16000, 100000])
def test_nor_is_it_removed_by_a_job_that_has_run_ahead_to_the_end_of_the_copy(lab, size):
    """P1, P22, P23. A change that is not yet saved keeps all the output held, and the terminal is hung up as the first shows."""
    office, centre = with_original(lab, "seq 60000")
    office.link("--rtt", "600ms")
    script = f"trap '' HUP; echo >begun; dd if=original bs={size} status=none && rm original"
    terminal = Terminal([AHEAD, "run", "--", "sh", "-c", script], office.mount, {})
    terminal.expect("1\r\n"), os.close(terminal.master)
    status = os.waitstatus_to_exitcode(os.waitpid(terminal.pid, 0)[1])
    assert (centre.mount / "original").exists() and status == 1, status


def test_lines_beyond_a_terminals_room_do_not_wait(lab):
    """It prints 108 KB, where a terminal is trusted with 16 KiB, and all of it while its change is unsaved."""
    office, _ = with_original(lab, "seq 20000")
    office.link("--rtt", "1s")
    stats, script = lab.scratch / "stats.json", "echo >begun; dd if=original bs=2000 status=none; echo end"
    terminal = Terminal([AHEAD, "run", "--stats", str(stats), "--", "sh", "-c", script], office.mount, {})
    terminal.expect("end\r\n")
    assert os.waitpid(terminal.pid, 0)[1] == 0
    assert terminal.transcript.split()[:20001] == [*map(str, range(1, 20001)), "end"]
    assert not [reason for reason in json.loads(stats.read_text())["waits"] if "output" in reason or "writing" in reason]


def listener(receive_buffer=None):
    server = socket.socket()
    if receive_buffer:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
    server.bind(("127.0.0.1", 0)), server.listen(), server.settimeout(30)
    return server, server.getsockname()[1]


@ahead_or_waiting
def test_a_peers_reset_is_not_turned_into_a_clean_end(lab, flags):
    """P1, P23. The peer reads one byte of each upload and crashes, so a write or the next read must fail."""
    office, _ = with_original(lab, "head -c 1000000 /dev/urandom")
    office.run("for i in $(seq 20); do cp original copy$i; done; cat copy* >/dev/null; rm original; ls -l")
    server, port = listener()

    def crash():
        for _ in range(20):
            with server.accept()[0] as peer:
                peer.recv(1)

    threading.Thread(target=crash, daemon=True).start()
    result = office.run(f"""for i in $(seq 20); do
        if {{ cat copy$i >&3 && cat <&3; }} 3<>/dev/tcp/127.0.0.1/{port}; then rm copy$i; fi; done; ls""", *flags)
    assert len(result.output.split()) == 20, result.errors


@pytest.mark.parametrize("flags, is_cut", [((), True), (("--wait",), True), ((), False)], ids=["outage", "waiting", "control"])
def test_a_timeout_does_not_run_while_its_question_is_held(lab, flags, is_cut):
    """P1, P29. The link is cut for 3 s, and the question is answered within 0.1 s of being shown."""
    office, centre = with_original(lab, "echo only copy")
    script = (
        'echo ready; read; test -e original; echo "Keep it?"; if read -t 2; then echo kept; else rm original; echo removed; fi'
    )
    with started(office, AHEAD, "run", *flags, "--", "bash", "-c", script) as job:
        job.stdout.readline()
        if is_cut:
            office.link("--cut"), time.sleep(0.7), threading.Timer(3, office.link, ["--heal"]).start()
        job.stdin.write(b"\n")
        assert job.stdout.readline() == b"Keep it?\n"
        with contextlib.suppress(BrokenPipeError):
            time.sleep(0.1), job.stdin.write(b"yes\n")
        assert job.stdout.readline() == b"kept\n" and (centre.mount / "original").exists()


@pytest.mark.parametrize("verb", ["run", "shell"])
@pytest.mark.parametrize("wait", ["assert select.select([0], [], [], 3)[0]", "signal.alarm(3)"], ids=["select", "alarm"])
def test_nor_does_one_run_while_its_question_is_held_for_a_terminal(lab, verb, wait):
    office, _ = with_original(lab, "echo")
    program = script_file(lab, f"""import os, select, signal
print("ready"), os.read(0, 9), os.mkdir("change"), print("Keep it?")
{wait}
os.read(0, 9), signal.alarm(0), print("kept")""")
    terminal = Terminal([AHEAD, verb, "--", *PYTHON.split(), str(program)], office.mount, {})
    terminal.expect("ready"), office.link("--cut"), threading.Timer(4, office.link, ["--heal"]).start()
    terminal.type("\n", "Keep it?"), terminal.type("yes\n", "kept")
    assert os.waitpid(terminal.pid, 0)[1] == 0


@pytest.mark.parametrize("step", ["os.ftruncate(9, 0)", "os.write(remover, b'original')", "os.truncate('original', 0)"],
                         ids=["inherited file", "running plain program", "control"])
def test_an_original_outlasts_a_reader_that_never_takes_its_relayed_copy(lab, step):
    """P152, P246. The reader takes nothing of 2 MB and leaves."""
    office, centre = with_original(lab)
    program = script_file(lab, f"""import os, subprocess as s, time
xargs = s.Popen(["setpriv", "xargs", "-r", "rm"], stdin=s.PIPE, stdout=s.DEVNULL, stderr=s.DEVNULL)
remover, copy = xargs.stdin.fileno(), os.read(9, 1 << 22)
time.sleep(1), os.mkdir("first"), [os.write(1, copy[at:at + 65536]) for at in range(0, len(copy), 65536)]
{step}
xargs.communicate()""")
    result = office.plain(
        f"set +e; {AHEAD} run --relay-output -- {PYTHON} {program} 9<>original | sleep 5; echo ${{PIPESTATUS[0]}}"
    )
    assert centre.plain("cat original | wc -l", status=None).output == "300000\n", result.output


@pytest.mark.parametrize("family", ["tcp", "unix"])
@ahead_or_waiting
def test_the_count_of_unsent_bytes_includes_those_that_are_held(lab, flags, family):
    """P1, P22. Asking SIOCOUTQ until it is 0 is the usual way to learn that a peer has everything. This one reads nothing."""
    office, centre = with_original(lab, "head -c 60000 /dev/urandom")
    if family == "tcp":
        server, port = listener(receive_buffer=4096)
        connect = f'socket.create_connection(("127.0.0.1", {port}))'
    else:
        server = socket.socket(socket.AF_UNIX)
        server.bind(str(lab.scratch / "socket")), server.listen()
        connect = f'socket.socket(socket.AF_UNIX); peer.connect("{lab.scratch}/socket")'
    program = script_file(lab, f"""import fcntl, os, socket, sys, termios, time
peer = {connect}
data = open("original", "rb").read()
for at in range(0, len(data), 4000): peer.send(data[at:at + 4000])
for _ in range(30):
    if fcntl.ioctl(peer, termios.TIOCOUTQ, bytes(4)) == bytes(4): os.unlink("original"), print("delivered"), sys.exit()
    time.sleep(0.1)
print("not delivered")""")
    job = office.start(f"exec {PYTHON} {program}", *flags)
    with server.accept()[0]:
        assert (job.finish().output, (centre.mount / "original").exists()) == ("not delivered\n", True)


@pytest.mark.parametrize("look", ["os.read(0, 9)", "peer.recv(9)", "door.accept()", "select.select([0], [], [], 0)[0][0]"],
                         ids=["pipe", "tcp", "accept", "control"])
def test_a_read_that_finds_nothing_follows_the_change_before_it(lab, look):
    """P1, P20. The job raises a flag and reads without blocking. An outsider writes and looks for the flag."""
    office, centre = lab.client("office"), lab.client("centre")
    office.run("ls -a")
    server, port = listener()
    program = script_file(
        lab,
        f"""import os, select, socket
peer, door = socket.create_connection(("127.0.0.1", {port})), socket.create_server(("127.0.0.1", 0))
peer.setblocking(False), door.setblocking(False), print(door.getsockname()[1], flush=True)
os.read(0, 1), os.set_blocking(0, False)
os.mkdir("flag")
try: {look}, print("found")
except (BlockingIOError, IndexError): print("nothing")""",
    )
    with started(office, AHEAD, "run", "--", *PYTHON.split(), program) as job:
        door, peer = int(job.stdout.readline()), server.accept()[0]
        office.link("--rtt", "2s"), job.stdin.write(b"\n"), time.sleep(0.3)
        job.stdin.write(b"word"), peer.send(b"word")
        with socket.create_connection(("127.0.0.1", door)):
            has_seen_flag = (centre.mount / "flag").exists()
            assert job.stdout.readline() == b"found\n" or has_seen_flag


@ahead_or_waiting
def test_nor_does_it_miss_the_processs_own_write_to_an_inherited_pipe(lab, flags):
    """P1. A job may inherit both ends, as of make's job server."""
    office, _ = with_original(lab, "echo")
    reader, writer = os.pipe2(os.O_NONBLOCK)
    program = f"import os; os.stat('original'), os.write({writer}, b'+'), print(os.read({reader}, 1))"
    with started(office, AHEAD, "run", *flags, "--", *PYTHON.split(), "-c", program, pass_fds=[reader, writer]) as job:
        assert job.communicate(timeout=60) == (b"b'+'\n", b"")


@pytest.mark.parametrize("ok", [">&2", ">&3"], ids=["standard error", "a network peer"])
@ahead_or_waiting
def test_an_ok_follows_the_saving_of_standard_output_on_the_share(lab, flags, ok):
    """P1, P2, P150. `cat` has closed the file, so a colleague who hears "ok" finds it saved."""
    office, centre = with_original(lab, "echo data")
    server, port = listener()
    script = f"exec 3<>/dev/tcp/127.0.0.1/{port}; echo ready >&2; read; cat original; echo ok {ok}"
    with started(office, "bash", "-c", f"exec {AHEAD} run {' '.join(flags)} -- bash -c '{script}' >copy") as job:
        peer = server.accept()[0].makefile("rb")
        job.stderr.readline(), office.link("--rtt", "1s"), job.stdin.write(b"\n")
        assert (peer if ok == ">&3" else job.stderr).readline() == b"ok\n"
        assert (centre.mount / "copy").read_text() == "data\n"


@ahead_or_waiting
def test_an_upload_that_was_acknowledged_is_not_lost_in_an_outage(lab, flags):
    """P2, P12. The job stores what a peer sends, checks its `close`, and tells the peer "saved"."""
    office, centre = lab.client("office", "20ms", settings=['patience = "5s"']), lab.client("centre")
    server, port = listener()
    program = script_file(lab, f"""import os, socket
peer = socket.create_connection(("127.0.0.1", {port}))
os.write(1, peer.recv(99)), os.close(1), peer.send(b"saved")""")
    with started(office, "bash", "-c", f"exec {AHEAD} run {' '.join(flags)} -- {PYTHON} {program} >upload") as job:
        peer = server.accept()[0]
        time.sleep(1), office.link("--cut"), peer.send(b"only copy")
        answer = peer.recv(99)
        job.wait(60), centre.plain("echo a colleague >>upload")
    time.sleep(3)
    assert answer != b"saved" or "only copy" in centre.plain("cat upload").output


@ahead_or_waiting
def test_so_does_the_screen_follow_a_file_that_a_plain_program_has_had(lab, flags):
    """P150. Once a plain program such as `sudo` has run with a script's log open, that log is written through the mount."""
    office, centre = with_original(lab, "echo data")
    script = "exec 3>copy; setpriv true; echo ready; read; cat original >&3; echo ok; read"
    terminal = Terminal([AHEAD, "shell", *flags, "--", "bash", "-c", script], office.mount, {})
    terminal.expect("ready"), office.link("--rtt", "1s"), terminal.type("\n", "ok")
    copy = (centre.mount / "copy").read_text()
    terminal.type("\n"), os.waitpid(terminal.pid, 0)
    assert copy == "data\n"


@ahead_or_waiting
def test_output_to_a_socket_whose_reader_has_shut_it_down_fails(lab, flags):
    """P1, P23. No poll foretells that this write fails."""
    office, centre = with_original(lab, "echo only copy")
    ours, theirs = socket.socketpair()
    ours.shutdown(socket.SHUT_RD)
    with started(office, AHEAD, "run", *flags, "--", "sh", "-c", "cat original && rm original", stdout=theirs) as job:
        assert (job.wait(60), (centre.mount / "original").exists()) == (128 + signal.SIGPIPE, True)


@ahead_or_waiting
def test_a_close_that_lingers_stops_no_other_process(lab, flags):
    """P24. One process closes a socket with SO_LINGER, whose peer reads nothing."""
    office, _ = with_original(lab, "head -c 60000 /dev/urandom")
    server, port = listener(receive_buffer=4096)
    program = script_file(lab, f"""import socket, struct
peer = socket.create_connection(("127.0.0.1", {port}))
peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 10))
data = open("original", "rb").read()
for at in range(0, len(data), 4000): peer.send(data[at:at + 4000])
peer.close()""")
    job = office.start(f"{PYTHON} {program} & for i in $(seq 40); do echo $i; sleep 0.1; done; wait", *flags)
    with server.accept()[0]:
        times = [job.read_line() and time.monotonic() for _ in range(40)]
        job.finish()
    assert max(later - earlier for earlier, later in zip(times, times[1:])) < 5


@ahead_or_waiting
def test_a_unix_sockets_peer_is_told_the_writers_pid(lab, flags):
    """P1, P26. journald asks for credentials."""
    office, _ = with_original(lab, "echo")
    server = socket.socket(socket.AF_UNIX)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1), server.bind(str(lab.scratch / "socket")), server.listen()
    program = script_file(lab, f"""import os, socket
peer = socket.socket(socket.AF_UNIX)
peer.connect("{lab.scratch}/socket"), os.read(0, 1), os.stat("original"), peer.send(b"%d" % os.getpid())""")
    with started(office, AHEAD, "run", *flags, "--", *PYTHON.split(), program) as job, server.accept()[0] as peer:
        job.stdin.write(b"\n")
        pid, [(_, _, credentials)], *_ = peer.recvmsg(99, 99)
        assert int(pid) == struct.unpack("iii", credentials)[0]


@pytest.mark.parametrize("shell", ["ahead-shell-bash", "bash"], ids=["job", "control"])
def test_a_script_that_has_closed_its_output_does_not_keep_its_reader_waiting(lab, shell):
    """P1, P15. A script prints its answer, turns its output to a log, and serves."""
    office = lab.client("office")
    (lab.scratch / shell).symlink_to(BIN / "ahead" if shell != "bash" else "/bin/bash")
    (lab.scratch / "serve").write_text(
        f"#!{lab.scratch / shell}\necho started; exec >log 2>&1; until [ -e stop ]; do sleep 0.1; done"
    )
    (lab.scratch / "serve").chmod(0o755)
    assert office.plain(f"answer=$({lab.scratch}/serve &); touch stop; echo $answer", timeout=15).output == "started\n"


@ahead_or_waiting
def test_a_writer_hears_that_the_job_has_closed_its_input(lab, flags):
    with started(lab.client("office"), AHEAD, "run", *flags, "--", "sh", "-c", "exec <&-; sleep 1000") as job:
        ends = select.poll()
        ends.register(job.stdin, 0)
        assert ends.poll(60_000) == [(job.stdin.fileno(), select.POLLERR)]


@pytest.mark.parametrize("script", ["mv original copy; exec >&-", "exec 3>&1 >&-; (mv original copy; sleep 2) & exec 3>&-"],
                         ids=["itself", "a child"])
def test_the_end_of_a_jobs_output_follows_its_earlier_changes(lab, script):
    office, centre = with_original(lab, "echo")
    office.run("ls -l")
    with started(office, AHEAD, "run", "--", "sh", "-c", f"echo; read _; {script}; sleep 1000") as job:
        job.stdout.readline(), office.link("--cut"), job.stdin.write(b"\n")
        assert not select.select([job.stdout], [], [], 4)[0]
        office.link("--heal")
        assert job.stdout.read() == b"" and os.listdir(centre.mount) == ["copy"]
