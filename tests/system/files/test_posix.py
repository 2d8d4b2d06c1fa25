"""Random calls have the same outcomes on the share as on local disk."""
import os
import struct
import tempfile

import pytest
from harness import PROGRAMS, PYTHON, local

PROGRAM = PROGRAMS / "random_calls.py"
SEEDS, STEPS = range(int(os.environ.get("AHEAD_SEEDS", 3))), 1000


@pytest.mark.parametrize("flags", [None, [], ["--chaos", "5"]], ids=["mount", "ahead", "chaos"])
def test_random_calls_match_local_disk(lab, flags):
    client = lab.client("client")

    def transcript(run, seed):
        # On another file system than either, so that both refuse to rename across.
        with tempfile.TemporaryDirectory(dir="/dev/shm") as outside:
            script = f"mkdir {seed}; /usr/bin/python3 {PROGRAM} {seed} {STEPS} {seed} {outside}"
            return run(script).output.splitlines()

    for seed in SEEDS:
        expected = transcript(lambda script: local(script, lab.scratch), seed)
        found = transcript(client.plain if flags is None else lambda script: client.run(script, *flags), seed)
        assert len(expected) > STEPS
        for theirs, ours in zip(found, expected, strict=True):
            assert theirs == ours, f"seed {seed}"


def test_holes_are_found_as_on_the_mount_but_without_waiting(lab):
    client = lab.client("client", "2ms")
    python = "/usr/bin/python3 -BISc 'import os\nfd = os.open(\"f\", os.O_RDWR | os.O_CREAT)\n"
    write = "for at in 5, 200_000, 270_000, 400_000: os.pwrite(fd, b\"x\", at)\nos.ftruncate(fd, 530_000)\n"
    seek = """for at in range(0, 560_000, 30_000):
    for whence in os.SEEK_DATA, os.SEEK_HOLE:
        try: print(os.lseek(fd, at, whence), os.lseek(fd, 0, os.SEEK_CUR))
        except OSError as error: print(error.errno)'"""
    unsaved, saved = client.run(python + write + seek), client.run(python + seek)
    assert unsaved.output == saved.output == client.plain(python + seek).output
    assert "looking for holes" not in unsaved.stats["waits"] | saved.stats["waits"]


def test_fstatfs_describes_the_mount(lab):
    client = lab.client("client")
    script = """/usr/bin/python3 -BISc 'import ctypes, os
fd, raw = os.open(".", os.O_RDONLY), (ctypes.c_long * 15)()
ctypes.CDLL(None).fstatfs(fd, raw)
raw[3] = raw[4] = raw[6] = raw[3] > 0
print(*raw)'"""
    assert client.run(script).output == client.plain(script).output


@pytest.mark.lab(leases=False)  # the writes are held only behind guesses
def test_a_local_file_keeps_its_size_while_its_held_writes_leave(lab):
    client = lab.client("client")
    job = client.run(f"""seq 4 | xargs -P 4 -n 1 /usr/bin/python3 -Ic "
import os, sys, time
fd = os.open('{lab.scratch}/' + sys.argv[1], os.O_CREAT | os.O_WRONLY)
for size in range(1, 120):
    os.path.exists('guess')
    os.write(fd, b'x')
    until = time.monotonic() + 0.02
    while time.monotonic() < until:
        assert os.fstat(fd).st_size == size" """)
    assert job.stats["guesses"] > 0


@pytest.mark.parametrize("linking", ["", "-static"])
def test_wild_pointers_give_efault(lab, linking):
    client, program = lab.client("client", "2ms"), lab.scratch / "wild_pointers"
    local(f"gcc -w {linking} {PROGRAM.with_name('wild_pointers.c')} -o {program}; mkdir twin", lab.scratch)
    prepare = "echo saved >saved; echo '#!/bin/sh' >script; chmod +x script"
    expected = local(f"{prepare}; {program} {lab.scratch}", lab.scratch / "twin").output
    assert expected.count("EFAULT") > 2000
    client.run(prepare)
    assert client.run(f"{program} {lab.scratch}").output.splitlines() == expected.splitlines()


@pytest.mark.parametrize("freed, still_locked", [(10, False), (9, True)])
def test_a_process_runs_ahead_again_once_it_has_freed_its_locks_on_an_inherited_file(lab, freed, still_locked):
    """`make --output-sync` locks and frees one byte of its output, which the harness keeps in a file."""
    job = lab.client("client", rtt="60ms").run(f"""{PYTHON} -c 'import fcntl, os
file = 2
fcntl.lockf(file, fcntl.LOCK_EX, 10)
fcntl.lockf(file, fcntl.LOCK_UN, {freed})
for name in "abcdefghij": os.mkdir(name)'""")
    assert ("a process that cannot be checkpointed" in job.stats["waits"]) == still_locked


@pytest.mark.parametrize("chaos", ["0", "0.3"])
def test_a_copy_to_local_disk_keeps_its_mode_and_drops_an_inherited_access_list(lab, chaos):
    names_a_user = struct.pack("<I" + "HHI" * 5, 2, 1, 7, 0, 2, 7, 12345, 4, 7, 0, 16, 7, 0, 32, 7, 0)
    (lab.scratch / "listed").mkdir()
    try:
        os.setxattr(lab.scratch / "listed", "system.posix_acl_default", names_a_user)
    except OSError:
        pytest.skip("local disk keeps no access lists")
    client = lab.client("client", rtt="20ms")
    client.run("for mode in 604 640 751; do echo >$mode; chmod $mode $mode; done")
    job = client.run("cp -p * $TMPDIR; cd $TMPDIR; stat -c %a *; rm *", "--chaos", chaos)
    assert job.output.split() == ["604", "640", "751"] and (chaos != "0" or "extended attributes" not in job.stats["waits"])
    client.run(f"cp -p * {lab.scratch}/listed", "--chaos", chaos)
    for copy in (lab.scratch / "listed").iterdir():
        assert f"{copy.stat().st_mode & 0o7777:o}" == copy.name and "system.posix_acl_access" not in os.listxattr(copy)
