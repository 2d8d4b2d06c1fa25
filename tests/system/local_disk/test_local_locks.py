"""A lock on local disk is a guess, and the supervisor holds it for the job."""
import fcntl
import os
import re
import subprocess

import pytest
from harness import PROGRAMS, PYTHON, ahead, eventually, local
from harness.stale import NEW, OLD, PAUSE, Stale, proc_file, processes

KINDS = {"flock": fcntl.flock, "lockf": fcntl.lockf}


def is_free(path, kind):
    with open(path, "r+") as file:
        try:
            KINDS[kind](file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        except BlockingIOError:
            return False


def python(lab, text):
    (lab.scratch / "program.py").write_text(f"from fcntl import *\nimport os, sys\nLOCAL = '{lab.scratch}'\n{text}")
    return f"{PYTHON} -u {lab.scratch}/program.py"


@pytest.mark.parametrize("folder", ["$TMPDIR", "$LOCAL"])
def test_locks_are_as_the_kernels(lab, folder):
    cases = """a_failed_upgrade_gives_up two_upgrade_at_once both_kinds_end_at_close a_mapping_keeps_it split_and_joined
        at_the_last_offset of_an_open_file any_close_ends_it a_deadlock_is_refused""".replace("\n", "")
    script = f"cd $(mktemp -dp {folder}); for case in {cases}; do [ -e $SHARE/absent ] || {PYTHON} -u {PROGRAMS}/locks.py $case; done"
    client = lab.client("client", "4ms")
    env = {"LOCAL": str(lab.scratch), "TMPDIR": str(lab.scratch), "SHARE": str(client.mount)}
    expected = local(script, env=env).output
    for chaos in "0", "30":
        assert client.run(script, "--chaos", chaos, env=env, timeout=120).output.splitlines() == expected.splitlines()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("folder", ["os.environ['TMPDIR']", "LOCAL"])
def test_locks_and_their_holders_run_ahead_of_a_cut_link(lab, kind, folder):
    stale = Stale(lab, f"{PAUSE}; " + python(lab, f"""
path = {folder} + '/lock'
def work():
    for _ in range(3):
        file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)  # open() would ask for its times
        {kind}(file, LOCK_EX), open('calm').read(), os.write(file, b'x'), os.close(file)
open('calm').read()
if not os.fork():
    work(), os._exit(0)
work(), os.wait()
print(os.read(os.open(path, os.O_RDONLY), 99).decode(), flush=True)
os.execvp('sleep', ['reached-the-end', '100'])"""))
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(stale.job)), seconds=20)
    stale.office.link("--heal")
    assert stale.job.read_line() == "x" * 6 + "\n"


@pytest.mark.parametrize("kind", KINDS)
def test_nobody_sees_a_lock_or_an_unlock_that_a_wrong_guess_has_made(lab, kind):
    local(": >kept; : >untouched", lab.scratch)
    stale = Stale(lab, python(lab, f"""
kept, untouched = (open(LOCAL + name, 'r+') for name in ('/kept', '/untouched'))
{kind}(kept, LOCK_EX), print('ready'), input()
if '{OLD}' in open('header').read():
    {kind}(untouched, LOCK_EX), {kind}(kept, LOCK_UN), kept.close()
print('decided'), input()"""))
    assert is_free(lab.scratch / "untouched", kind) and not is_free(lab.scratch / "kept", kind)
    stale.office.link("--heal")
    assert stale.job.read_line() == "decided\n"
    assert is_free(lab.scratch / "untouched", kind) and not is_free(lab.scratch / "kept", kind)
    stale.job.tell(), stale.heal()
    assert is_free(lab.scratch / "kept", kind)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("folder", ["os.environ['TMPDIR']", "LOCAL"])
def test_who_takes_a_lock_goes_back_with_the_one_who_freed_it(lab, kind, folder):
    stale = Stale(lab, python(lab, f"""
path = {folder} + '/lock'
file = open(path, 'w')
{kind}(file, LOCK_EX)
if not (child := os.fork()):
    file.close(), {kind}(file := open(path, 'r+'), LOCK_EX), print('taken'), os._exit(0)
print('ready'), input()
if '{OLD}' not in open('header').read():
    __import__('time').sleep(0.2), print('still held')
file.close(), os.wait()"""))
    assert stale.heal().output == "still held\ntaken\n"


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("flag, expected", [("LOCK_NB", "taken\n"), ("0", f"{NEW}\n")])
def test_a_lock_that_an_outsider_has_fails_the_guess(lab, kind, flag, expected):
    (lab.scratch / "value").write_text(OLD)
    with open(lab.scratch / "value", "r+") as held:
        KINDS[kind](held, fcntl.LOCK_EX)
        stale = Stale(lab, python(lab, f"""
file = open(LOCAL + '/value', 'r+')
print('ready'), input(), open('calm').read()
try: {kind}(file, LOCK_EX | {flag}); value = file.read()
except BlockingIOError: value = 'taken'
open('log', 'a').write(value + '\\n')"""), change=":")
        stale.office.link("--heal")
        if flag == "LOCK_NB":
            stale.job.finish()
        else:
            eventually(lambda: re.search(r"[1-9]\d* process(es)? rolled back", ahead(f"status {stale.office.mount}", status=None).output))
            held.write(NEW), held.flush()
    assert stale.job.finish().stats["processes_rolled_back"] > 0
    assert stale.centre.plain("cat log").output == expected


@pytest.mark.parametrize("kind", KINDS)
def test_what_an_outsider_wrote_under_the_lock_meanwhile_is_read(lab, kind):
    (lab.scratch / "value").write_text(OLD)
    stale = Stale(lab, python(lab, f"""
file = open(LOCAL + '/value', 'r+')
print('ready'), input(), open('calm').read()
{kind}(file, LOCK_EX), print(file.read())"""), change=":")
    with open(lab.scratch / "value", "r+") as held:
        KINDS[kind](held, fcntl.LOCK_EX | fcntl.LOCK_NB), held.write(NEW)
    stale.office.link("--heal")
    assert stale.job.finish().output == f"{NEW}\n"


@pytest.mark.parametrize("kind", [*KINDS, "mkdir"])
def test_jobs_and_outsiders_that_count_under_one_lock_lose_nothing(lab, kind):
    (lab.scratch / "count").write_text("0")
    client = lab.client("client", "4ms")
    program = python(lab, f"""
def mkdir(*_):
    while True:
        try: return os.mkdir(LOCAL + '/lock')
        except FileExistsError: __import__('time').sleep(0.001)
os.fork()
for _ in range(15):
    os.path.exists('absent')
    with open(LOCAL + '/count', 'r+') as file:
        {kind}(file, LOCK_EX)
        count = int(file.read())
        file.seek(0), file.write(str(count + 1)), file.flush()
    if {kind} is mkdir: os.rmdir(LOCAL + '/lock')
try: os.wait()
except ChildProcessError: pass""")
    for job in [client.start(program), client.start(program, "--chaos", "30"), client.start_plain(program)]:
        job.finish(timeout=120)
    assert (lab.scratch / "count").read_text() == "90"


def test_a_killed_jobs_locks_are_free(lab):
    job = lab.client("client").start(python(lab, """
one, other = open(LOCAL + '/flock', 'w'), open(LOCAL + '/lockf', 'w')
flock(one, LOCK_EX), lockf(other, LOCK_EX), print('ready'), input()"""), stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n" and not any(is_free(lab.scratch / kind, kind) for kind in KINDS)
    os.kill(job.process.pid, 9)
    eventually(lambda: all(is_free(lab.scratch / kind, kind) for kind in KINDS))
