"""A large installed program that a job keeps starting runs from a copy in huge pages, and cannot tell."""
import contextlib
import os
import subprocess

import pytest
from harness import eventually, local
from harness.stale import proc_file
from process_rig import PROGRAMS

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="the program must be another user's")
JOB_MEMORY_FD, FIRST_COPY, COPY_ROOM = 1014, 2 << 30, 128 << 20


def build(lab, name, value, flags=""):
    local(f"cc {flags} -DVALUE={value} -o {name} {PROGRAMS}/large_program.c; chown 1 {name}", lab.scratch)
    return lab.scratch / name


def often(command):
    return f"for _ in {{1..20}}; do {command}; done"


def start_copied(lab, program, then=":", before=""):
    """A job in which the program runs from its copy, and the program's pid."""
    job = lab.client("client").start(f"{before} {often(f'{program} </dev/null')}; {program}; {then}", stdin=subprocess.PIPE)
    pid = int(ask(job, "i"))
    lines = [line.split() for line in proc_file(pid, "maps").splitlines() if "ahead-job" in line]
    assert os.stat(f"/proc/{pid}/fd/{JOB_MEMORY_FD}").st_size > FIRST_COPY, "no copy was even begun"
    if sum(int(line[2], 16) >= FIRST_COPY for line in lines) < 2:
        pytest.skip("the kernel has no huge pages to give")
    return job, pid


def ask(job, letter):
    job.tell(letter)
    return job.read_line().strip()


@pytest.mark.parametrize("flags", ["-pie", "-no-pie", "-static"])
def test_a_program_that_looks_finds_its_own_file_and_keeps_its_patch(lab, flags):
    program = build(lab, "program", 1, flags)
    job, _ = start_copied(lab, program, f"{program} <<<vf")
    assert [ask(job, letter) for letter in "vpfv"] == ["1", "99", str(program), "99"]
    assert job.finish().output == f"1\n{program}\n"


@pytest.mark.parametrize("chaos", ["0", "25"])
@pytest.mark.parametrize("change", ["cat {new} >{old}", "mv {new} {old}"])
def test_a_program_that_the_job_changes_runs_as_it_is_now(lab, change, chaos):
    old, new = build(lab, "old", 1), build(lab, "new", 2)
    runs = often(f"{old} <<<vp")
    job = lab.client("client", "4ms").run(f"{runs}; {change.format(old=old, new=new)}; {runs}", "--chaos", chaos, timeout=150)
    assert job.output == "1\n99\n" * 20 + "2\n99\n" * 20


def test_a_program_that_an_outsider_rewrites_runs_as_it_is_now(lab):
    old, new = build(lab, "old", 1), build(lab, "new", 2)
    job = lab.client("client").start(f"{often(f'{old} </dev/null')}; {old} <<<v; read; {old} <<<v", stdin=subprocess.PIPE)
    assert job.read_line() == "1\n"
    local(f"touch -r {old} {new}; cp -p {new} {old}", lab.scratch)
    job.tell()
    assert job.finish().output == "2\n"


def test_an_idle_copy_is_freed_and_one_that_is_in_use_is_not(lab):
    used, idle = build(lab, "used", 1), build(lab, "idle", 2)
    os.mkfifo(fifo := lab.scratch / "fifo")
    job, pid = start_copied(lab, used, before=f"({often(f'{idle} </dev/null')}; echo; {idle}) <{fifo} &")

    def has_third_copy():
        with open(f"/proc/{pid}/fd/{JOB_MEMORY_FD}") as memory, contextlib.suppress(OSError):
            return os.lseek(memory.fileno(), FIRST_COPY + 2 * COPY_ROOM, os.SEEK_DATA)

    with open(fifo, "w") as letters:
        print("v", file=letters, flush=True)
        assert job.read_line() + job.read_line() == "\n2\n"
        assert has_third_copy()
    eventually(lambda: not has_third_copy())
    assert ask(job, "v") == "1"
    job.finish()
