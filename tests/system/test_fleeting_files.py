"""A temporary file that is made and removed within one batch gets no name, and so holds up nothing: see run/state/fleeting.h."""
import os
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, eventually
from harness.stale import await_rest
from outsider_rig import python

LOOP = """import os, time
temp = os.environ["TMPDIR"]
def loop(rounds):
    for n in range(rounds):
        with open(f"{temp}/{n}", "w") as file: file.write("x"), file.flush(), os.utime("old", (n, n))
        os.unlink(f"{temp}/{n}")
"""


def test_a_loop_with_one_scratch_file_at_a_time_takes_few_turns(lab):
    client = lab.client("client", "20ms")
    client.run(": >old; ls -l")
    job = client.run(python(f'{LOOP}loop(2000); print(os.listdir(temp), os.stat("old").st_mtime)'))
    assert job.output == "[] 1999.0\n" and job.stats["barriers"] < 1000


@pytest.mark.parametrize("keep, name", [("None", "data"), ('os.rename(f"{temp}/data", f"{temp}/moved")', "moved"),
                                        ('os.link(f"{temp}/data", f"{temp}/linked"), os.unlink(f"{temp}/data")', "linked")])
def test_a_flag_on_the_share_is_not_seen_before_a_scratch_file_that_is_kept_for_once(lab, keep, name):
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    job = client.start(python(f"""{LOOP}loop(100), print(temp), input(), os.stat("old")
with open(f"{{temp}}/data", "w") as file: file.write("result")
{keep}, open("done", "w").close(), input()"""), stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    data = Path(job.read_line().strip()) / name
    client.link("--cut-down"), job.tell(), time.sleep(0.5), await_rest(job)
    assert "done" not in os.listdir(other.mount) or data.read_text() == "result"
    client.link("--heal"), eventually((other.mount / "done").exists)
    assert os.listdir(data.parent) == [name] and data.read_text() == "result"
    job.tell(), job.finish()


def test_a_scratch_file_is_there_between_a_flag_and_the_output_before_its_removal(lab):
    client, other, log = lab.client("client"), lab.client("other"), lab.scratch / "log"
    client.run(": >old; ls -l")
    program = lab.scratch / "program.py"
    program.write_text(f"""{LOOP}loop(100), os.write(2, temp.encode() + b"\\n"), input(), os.stat("old")
open(f"{{temp}}/data", "w").close(), os.mkdir("flag"), os.write(1, b"removing"), os.unlink(f"{{temp}}/data"), input()""")
    job = client.start_plain(f"exec {BIN}/ahead run -- /usr/bin/python3 {program} 2>&1 >{log}", stdin=subprocess.PIPE,
                             env={"TMPDIR": str(lab.scratch)})
    data = Path(job.read_line().strip()) / "data"
    client.link("--cut-down"), job.tell(), time.sleep(0.5), await_rest(job)
    assert "flag" not in os.listdir(other.mount) or data.exists() or log.read_text()
    client.link("--heal"), job.tell(), job.finish()
    assert log.read_text() == "removing"


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_a_scratch_file_is_never_found_after_a_change_that_follows_its_removal(lab, chaos):
    client, other = lab.client("client", "10ms"), lab.client("other")
    client.run("touch -d @0 old; ls -l")
    job = client.start(python(f"{LOOP}print(temp), loop(200), input()"), "--chaos", chaos, stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    temp, reached = job.read_line().strip(), 0
    while reached < 199:
        assert job.process.poll() is None
        reached = (other.mount / "old").stat().st_mtime
        assert all(int(name) >= reached for _ in range(200) for name in os.listdir(temp))
    job.tell(), job.finish()


def test_a_job_that_watches_its_temporary_folder_hears_of_every_file(lab):
    client = lab.client("client")
    client.run(": >old; ls -l")
    assert client.run(python(f"""{LOOP}import ctypes
libc, IN_DELETE = ctypes.CDLL(None), 0x200
watch = libc.inotify_init()
libc.inotify_add_watch(watch, temp.encode(), IN_DELETE), loop(50)
print(len(os.read(watch, 1 << 16)) // 32)""")).output == "50\n"


def test_a_removed_scratch_file_cannot_be_linked_back(lab):
    client = lab.client("client", "20ms")
    client.run(": >old; ls -l")
    assert client.run(python(f"""{LOOP}for _ in range(3):
    loop(50)
    fd = os.open(f"{{temp}}/data", os.O_CREAT | os.O_RDWR)
    os.utime("old"), os.unlink(f"{{temp}}/data")
    try: os.link(f"/proc/self/fd/{{fd}}", f"{{temp}}/back", src_dir_fd=fd, follow_symlinks=True)
    except FileNotFoundError: print("gone")""")).output == "gone\n" * 3
