"""Jobs on a local disk that is nearly full."""
import pytest
from harness import BIN, PYTHON, Job
from harness.rigs.outside_effects import OWN_MOUNTS

RUN = f"{BIN}/ahead run --"


def python(lab, text):
    (lab.scratch / "program.py").write_text(text)
    return f"{PYTHON} {lab.scratch}/program.py"


def on_small_disk(lab, client, options, script, launcher, timeout=200):
    """$TMPDIR and $SMALL are on a file system with those options, which only the script sees."""
    small = lab.scratch / "small"
    small.mkdir(exist_ok=True)
    (lab.scratch / "script").write_text(script)
    mount = f"mount -t tmpfs -o {options} small {small}; mkdir $TMPDIR $SMALL"
    job = Job(f"{mount}; {launcher} bash -e {lab.scratch}/script", client.mount, OWN_MOUNTS.split(),
              env={"TMPDIR": f"{small}/tmp", "SMALL": f"{small}/other"})
    return lab.adopt(job).finish(status=None, timeout=timeout)


ONE_AT_A_TIME = """
import os, sys
for _ in range(int(sys.argv[3])):
    os.stat("header")
    with open(sys.argv[1] + "/scratch", "wb") as file:
        file.write(bytes(int(sys.argv[2]))), file.flush(), os.utime("header")
    os.unlink(sys.argv[1] + "/scratch")
"""

FITS = {
    "here-strings": ("size=10M", "text=$(printf '%6000000s' .); for n in $(seq 100); do wc -c <<<$text >header; done"),
    "temporary files": ("size=10M", "PROGRAM $TMPDIR 6000000 200"),
    "other local files": ("size=10M", "PROGRAM $SMALL 6000000 200"),
    "inodes": ("nr_inodes=30", "PROGRAM $TMPDIR 1 15000"),
}


@pytest.mark.parametrize("case", FITS)
def test_the_room_of_a_removed_local_file_is_there_for_the_next(lab, case):
    """A script has one scratch file at a time, which fits. Checkpoints and the supervisor may still have the last one open."""
    client = lab.client("client")
    client.run("touch header; ls")
    options, script = FITS[case]
    for launcher, rtt in ("", "0ms"), (RUN, "20ms"):
        client.link("--rtt", rtt)
        # The first run only shows that it fits. On the plain mount that many rounds would take minutes.
        start = f"cd {lab.scratch}; touch header; " if case == "inodes" and not launcher else ""
        job = on_small_disk(lab, client, options, start + script.replace("PROGRAM", python(lab, ONE_AT_A_TIME)), launcher)
        assert job.status == 0, job.errors


@pytest.mark.lab(seconds=1260)
def test_the_inodes_of_removed_local_files_are_there_for_the_next_though_they_pile_up(lab):
    """They do so in a declared folder, where each gets its name. It takes many rounds to meet the race."""
    client = lab.client("client", rtt="20ms")
    client.run("touch header; ls")
    script = f"{python(lab, ONE_AT_A_TIME)} $SMALL 1 15000"
    job = on_small_disk(lab, client, "nr_inodes=30", script, f"{BIN}/ahead run --private $SMALL --", timeout=1200)
    assert job.status == 0, job.errors


def test_the_supervisors_reserve_does_not_take_room_that_a_program_needs(lab):
    """A job writes 3 MiB to $TMPDIR, for which the supervisor reserves up to a quarter of the disk, and then fills most of the rest."""
    client = lab.client("client", rtt="300ms")
    client.run("touch header; ls")
    program = python(lab, """
import os
os.utime("header")
with open(os.environ["TMPDIR"] + "/small", "wb", 0) as file:
    for _ in range(48):
        file.write(bytes(64 << 10))
with open(os.environ["SMALL"] + "/large", "wb") as file:
    file.write(bytes(56 << 20))
""")
    for launcher in "", RUN:
        job = on_small_disk(lab, client, "size=64M", program, launcher)
        assert job.status == 0, job.errors


def test_scattered_writes_that_fill_the_temporary_disk_fail_at_their_call(lab):
    """A program writes single bytes all over a sparse temporary file until the disk is full. Each takes a block."""
    client = lab.client("client", rtt="100ms")
    client.run("touch header; ls")
    program = python(lab, """
import os
os.utime("header")
file = os.open(os.environ["TMPDIR"] + "/table", os.O_RDWR | os.O_CREAT)
try:
    for n in range(5000):
        os.pwrite(file, b"x", n << 13)
except OSError as error:
    print(error.strerror)
""")
    for launcher in "", RUN:
        job = on_small_disk(lab, client, "size=8M", program, launcher)
        assert job.output == "No space left on device\n", job.errors
