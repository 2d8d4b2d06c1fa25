"""SIGKILL may find a process at any instruction, even with the job's lock. Only that process ends."""
import itertools
import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import PROGRAMS, Job, eventually, local

CHECKED = ("--chaos", "0.000001")  # the supervisor checks the job's state, and all but never invents a wrong guess


def is_asleep(pid):
    return Path(f"/proc/{pid}/stat").read_text().split()[2] == "S"


class Victims:
    """A job that forks one child after another to be killed: see programs/killed_anywhere.c."""

    def __init__(self, lab, work):
        self.lab, self.client = lab, lab.client("client")
        local(f"mkdir local; for name in killed_anywhere kill_at_step; do gcc -O1 -w -o $name {PROGRAMS}/$name.c; done", lab.scratch)
        self.job = self.client.start(f"exec {lab.scratch}/killed_anywhere {work} {lab.scratch}/local", *CHECKED,
                                     stdin=subprocess.PIPE)

    def kill_after(self, count):
        """Whether the child had finished by then, and what its parent finds of its work."""
        self.job.tell("f")
        pid = self.job.read_line().split()[0]
        while not is_asleep(pid):
            time.sleep(0.001)
        killer = self.lab.adopt(Job(f"exec ./kill_at_step {pid} {count}", self.lab.scratch))
        assert killer.read_line() == "ready\n", killer.errors
        self.job.tell()
        has_ended = killer.finish().output == "ended\n"
        found = self.job.read_line()
        assert found, f"after {count} steps: {self.job.errors}"
        return has_ended, int(found)

    def sweep(self):
        for count in itertools.count(1):
            has_ended, found = self.kill_after(count)
            yield found
            if has_ended:
                return self.job.finish()


def test_each_call_of_a_killed_process_is_whole_or_absent(lab):
    """A child changes the share, local disk and a pipe, and is killed a little later each time. Its parent goes on, and what that
    sees is what is saved."""
    victims = Victims(lab, "steps")
    steps = list(victims.sweep())
    assert steps[0] == 0 and steps[-1] == 7
    saved = lab.client("other").plain("find . -mindepth 1 -type d -printf '%P\n' -o -type f -printf '%P %s\n'").output
    kept = {path.name: path.stat().st_size for path in (lab.scratch / "local").iterdir()}
    names = {0: [], 1: [""], 2: ["", "/file 0"], 3: ["", "/file 40000"]}
    assert sorted(saved.splitlines()) == sorted(
        f"{number}{name}" for number, count in enumerate(steps) for name in names.get(count, ["", "/moved 40000"]))
    assert kept == {str(number): 40000 * (count > 5) for number, count in enumerate(steps) if count > 4}


@pytest.mark.parametrize("channel", ["pipe", "counter"])
def test_a_process_that_is_killed_as_it_gives_a_pipe_to_the_kernel_neither_loses_nor_doubles_its_bytes(lab, channel):
    assert set(Victims(lab, channel).sweep()) == {1}


NAMES = "dd|tar|seq|cp"
VICTIMS = """
dd if=/dev/zero of=$me/zeros bs=512 count=100000 conv=notrunc status=none
tar -C $me -xf $L/tree.tar
tar -C $L/$me -xf $L/tree.tar
seq -f %0100g 1000000 >$me/numbers
seq -f %0100g 1000000 >>$L/$me/numbers
cp -rf $L/tree $me/copy
"""


def test_a_busy_job_goes_on_while_its_processes_are_killed_at_random(lab):
    """Six loops run programs that are killed within milliseconds. A seventh process is left alone, and none of its work is lost."""
    local("mkdir -p tree/{a,b,c}/{d,e,f}; for name in tree/*/*; do seq 5000 | split -l 100 - $name/; done; tar cf tree.tar tree",
          lab.scratch)
    loops = "".join(f"""(me=loop{number}; mkdir $me $L/$me; until [ -e $L/stop ]; do
        {command} || [ $? = 137 ] || echo $me has failed; done) 2>/dev/null &\n"""
                    for number, command in enumerate(VICTIMS.strip().splitlines()))
    job = lab.client("client", "5ms").start(loops + """echo $$; count=0
        until [ -e $L/stop ]; do count=$((count + 1)); echo $count | cat >>counted; done; wait; echo $count""",
                                            env={"L": str(lab.scratch)})
    supervisor = Path(f"/proc/{int(job.read_line())}/stat").read_text().split()[3]
    chance, kills = random.Random(1), 0

    def kill_some():
        nonlocal kills
        for pid in local(f"pgrep -P {supervisor} -x '{NAMES}'", status=None).output.split():
            time.sleep(chance.random() / 200)
            kills += kill_child_of(supervisor, int(pid))
        return kills >= 200 or job.errors

    eventually(kill_some, 150)
    (lab.scratch / "stop").touch()
    count = int(job.finish().output)
    assert lab.client("other").plain("cat counted").output.split() == [str(n + 1) for n in range(count)]


def kill_child_of(parent, pid):
    try:
        handle = os.pidfd_open(pid)
        try:
            if not re.match(rf"\d+ \(({NAMES})\) . {parent} ", Path(f"/proc/{pid}/stat").read_text()):
                return False
            signal.pidfd_send_signal(handle, signal.SIGKILL)
            return True
        finally:
            os.close(handle)
    except (ProcessLookupError, FileNotFoundError):
        return False
