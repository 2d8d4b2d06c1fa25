"""`ahead run --relay-output` answers as if the command's output went through `cat`."""
import subprocess

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.file import script_file
from harness.stale import HALT, NEW, PAUSE, Stale, await_rest, run_ahead
from harness.terminal import Terminal

RELAY = "--relay-output"
TURNS = "for i in $(seq 40); do echo $i; touch $i; : >$TMPDIR/$i; done"
NUMBERS = [str(i) for i in range(1, 41)]


def until_made(client, script, redirection="", then="echo ${PIPESTATUS[0]}"):
    """Its reader takes nothing, and leaves once `made` exists. Only a writer that runs ahead gets past a full pipe."""
    script = f"ls >/dev/null; {HALT}; : >first; {script}"
    job = client.start_plain(f"""set +e; {BIN}/ahead run {RELAY} sh -ec '{script}' {redirection} |
                                 until [ -e made ]; do sleep 0.1; done; {then}""", stdin=subprocess.PIPE)
    return run_ahead(client, job).finish(timeout=60)


@pytest.mark.parametrize("chaos", [0, 30])
@pytest.mark.parametrize("sink", ["", "| cat", ">$HOME/log; cat $HOME/log", ">log; cat log"],
                         ids=["terminal", "pipe", "local file", "share"])
def test_printing_makes_no_turns(lab, sink, chaos):
    script = f"{BIN}/ahead run {RELAY} --chaos {chaos} --stats ~/stats bash -c '{TURNS}' {sink}; echo end"
    terminal = Terminal(["/bin/bash", "-c", script], lab.client("client", "20ms").mount, {"HOME": str(lab.scratch)})
    terminal.expect("end")
    assert terminal.transcript.split() == [*NUMBERS, "end"]
    assert chaos or '"barriers":0,' in (lab.scratch / "stats").read_text()


def test_a_wrong_guess_is_never_shown(lab):
    assert Stale(lab, f"{PAUSE}; cat header; : >flag; cat header", RELAY).heal().output == f"{NEW}\n" * 2


def test_the_job_finds_its_own_lines_in_its_log(lab):
    log, client = lab.scratch / "log", lab.client("client", "20ms")
    client.plain(f"{BIN}/ahead run {RELAY} sh -c ': >first; echo line; wc -l <{log}; cat {log} | cat' >{log}")
    assert log.read_text().startswith("line\n1\nline\n1\n")


@pytest.mark.parametrize("destroy", ["rm original", ": >original", "mv made original", "setpriv rm original &>/dev/null"])
@pytest.mark.parametrize("then", [";", "&"], ids=["in the foreground", "in the background"])
def test_only_what_destroys_waits_for_a_slow_reader(lab, destroy, then):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    office.run("seq 100000 >original; cat original; ls -l")
    job = office.start(f"""{HALT}; : >first; cat original {then} : >made; read
                           : >going; wait; {destroy}""", RELAY, stdin=subprocess.PIPE)
    run_ahead(office, job), eventually((centre.mount / "made").exists), job.tell()
    eventually((centre.mount / "going").exists), await_rest(job)
    centre.plain("sleep 0.5; test -s original")
    assert job.finish().output.split() == [str(i) for i in range(1, 100001)]
    centre.plain("test ! -s original")


@pytest.mark.parametrize("destroy", ["rm $F", ": >$F", "mv $F.new $F", "echo x 1<>$F"])
@pytest.mark.parametrize("is_private", [False, True], ids=["ordinary", "declared"])
def test_so_does_what_destroys_on_local_disk(lab, destroy, is_private):
    office, original = lab.client("office"), lab.scratch / "folder/original"
    office.run("mkdir ${F%/*}; seq 100000 >$F; : >$F.new; ls", env={"F": original})
    job = office.start(f"{HALT}; : >first; cat $F; : >made; {destroy}", RELAY, *[f"--private={original.parent}"] * is_private,
                       stdin=subprocess.PIPE, env={"F": original})
    run_ahead(office, job), eventually((office.mount / "made").exists), office.plain("sleep 1")
    assert original.read_text().startswith("1\n2\n")
    assert len(job.finish().output.split()) == 100000
    assert not original.exists() or not original.read_text().startswith("1\n")


@pytest.mark.parametrize("writer", ["sh -c 'echo ready; read x; echo after'", "setpriv sh -c 'echo ready; read x; echo after'",
                                    f"{PYTHON} -uc 'import os; print(\"ready\"); os.splice(0, 1, 6)'"],
                         ids=["committed", "plain program", "splice"])
def test_no_writer_of_the_job_overtakes_a_held_line(lab, writer):
    office, centre, go = lab.client("office"), lab.client("centre"), lab.scratch / "go"
    office.run("ls -a")
    job = office.start(f"{{ until [ -e {go} ]; do sleep 0.1; done; : >first; echo before; : >flag; }} & {writer}; wait", RELAY,
                       stdin=subprocess.PIPE)
    job.read_line(), office.link("--rtt", "1s"), go.touch()
    eventually((centre.mount / "flag").exists)
    job.tell("after\n")
    assert job.finish().output == "before\nafter\n"


def test_a_writer_learns_that_its_reader_has_gone(lab):
    script = f"set +e; {BIN}/ahead run {RELAY} sh -c 'while :; do echo line; : >>file; done' | head -1; echo ${{PIPESTATUS[0]}}"
    assert lab.client("client", "20ms").plain(script, timeout=60).output == "line\n141\n"


@pytest.mark.parametrize("destroy", ["rm original", "sleep 1; : >original", "setpriv rm original >/dev/null 2>&1",
                                     "setpriv rm original"])
def test_the_original_outlasts_a_reader_that_leaves_without_its_copy(lab, destroy):
    client = lab.client("client", "20ms")
    client.run("seq 100000 >original; cat original; ls -l")
    result = until_made(client, f"cat original; : >made; {destroy}")
    lab.client("centre").plain("test -s original")
    assert result.output == "125\n" and "has gone without taking" in result.errors


@pytest.mark.parametrize("step, destroys", [("os.unlink(path)", True), ("os.rename(path + '2', path)", True),
                                            ("open(path, 'w')", True), ("os.truncate(path, 1)", True),
                                            ("os.write(os.open(path, os.O_WRONLY), b'x')", True),
                                            ("open(path + '3', 'w').write('x'), open(path + '2', 'a').write('x')", False)])
@pytest.mark.parametrize("way", ["by the mount", "local", "local under a lock"])
def test_so_does_one_that_is_local_or_left_to_the_mount(lab, way, step, destroys):
    """The holder of a lock on local disk does not run ahead of its changes."""
    client = lab.client("client", "20ms")
    path = (client.mount if way == "by the mount" else lab.scratch) / "original"
    client.run(f"seq 100000 >{path}; echo other >{path}2; cat {path}; ls -l")
    program = script_file(lab, f"""import fcntl, os
path = "{path}"
if {way != "local"}: fcntl.lockf(9, fcntl.LOCK_EX)
{step}""")
    result = until_made(client, f"cat {path}; : >made; {PYTHON} {program}", f"9>{lab.scratch}/lock")
    client.plain(f"seq 100000 | cmp - {path}")
    assert result.output == ("125\n" if destroys else "0\n") and ("has gone without taking" in result.errors) == destroys


ASYNCHRONOUS_WRITE = """libc, context, byte = ctypes.CDLL(None), ctypes.c_long(), ctypes.create_string_buffer(b"x")
request = ctypes.create_string_buffer(struct.pack("16xHxxIQQ24x", 1, file, ctypes.addressof(byte), 1))
libc.syscall(206, 1, ctypes.byref(context)), libc.syscall(209, context, 1, ctypes.byref(ctypes.pointer(request)))
libc.syscall(208, context, 1, 1, ctypes.create_string_buffer(32), None)"""


@pytest.mark.parametrize("step", ["mmap.mmap(file, 0)[:1] = b'x'", ASYNCHRONOUS_WRITE, "os.write(9, b'x')",
                                  "os.mkdir('folder'), os.write(9, b'x')"],
                         ids=["store", "asynchronous write", "inherited file", "held for an inherited file"])
@pytest.mark.parametrize("place", ["share", "local"])
def test_so_does_one_that_would_be_overwritten_by_no_change_of_the_jobs(lab, place, step):
    client = lab.client("client", "20ms")
    path = (client.mount if place == "share" else lab.scratch) / "original"
    client.run(f"seq 100000 >{path}; cat {path}; ls -l")
    program = script_file(lab, f"""import ctypes, mmap, os, struct
file = os.open("{path}", os.O_RDWR)
copy = os.read(file, 1 << 20)
os.listdir(), os.write(2, b"halted"), os.read(0, 1)
os.mkdir("first"), os.write(1, copy), os.mkdir("made")
{step}""")
    job = client.start_plain(f"""set +e; {BIN}/ahead run {RELAY} {PYTHON} {program} 9<>{path} |
                                 until [ -e made ]; do sleep 0.1; done; echo ${{PIPESTATUS[0]}}""", stdin=subprocess.PIPE)
    result = run_ahead(client, job).finish(timeout=60)
    client.plain(f"seq 100000 | cmp - {path}")
    assert result.output == "125\n" and "has gone without taking" in result.errors


def test_a_job_that_destroys_nothing_outlasts_its_reader(lab):
    script = "seq 100000; : >made; sleep 1; echo more >last"
    assert until_made(lab.client("client", "300ms"), script, then="echo $?; cat last").output == "0\nmore\n"


@pytest.mark.parametrize("step, errors, remedy", [("print", "", RELAY), ('unlink "$ENV{HOME}/$_"', "", "--private"),
                                                  ("print", "2>&1 | cat", None), ("", "", None)])
def test_a_terminal_is_told_in_one_line_when_turns_have_taken_most_of_the_time(lab, step, errors, remedy):
    """The change needs no look-up. A guess whose hold runs out takes another round trip, which counts as no turn."""
    loop = f'$| = 1; open LOG, ">log"; for (1 .. 16) {{ {step}; syswrite LOG, "x" }}'
    script = f"touch ~/{{1..16}}; {BIN}/ahead run perl -le '{loop}' {errors}; echo end"
    terminal = Terminal(["/bin/bash", "-c", script], lab.client("client", "300ms").mount, {"HOME": str(lab.scratch)})
    terminal.expect("end\r")
    hints = [line for line in terminal.transcript.splitlines() if line.startswith("ahead: ")]
    assert [remedy in hint for hint in hints] == [True] if remedy else not hints


def test_a_copy_is_awaited_by_one_who_hears_of_it_only_after_it_is_confirmed(lab):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    office.run("seq 100000 >original; cat original; ls -l")
    job = office.start(f"""{HALT}; exec {PYTHON} -c 'import os, subprocess
copier = subprocess.Popen(": >first; cat original; : >made", shell=True)
input(), copier.wait(), os.mkdir("going"), os.unlink("original")'""", RELAY, stdin=subprocess.PIPE)
    run_ahead(office, job), eventually((centre.mount / "made").exists), office.run("sleep 0.5"), job.tell()
    eventually((centre.mount / "going").exists), await_rest(job)
    centre.plain("sleep 0.5; test -s original")
    assert len(job.finish().output.split()) == 100000
