"""A job leaves to the kernel what fs.protected_symlinks, _regular, _fifos and _hardlinks may forbid.

Those settings are the whole machine's. So a seccomp filter stands in for a kernel that has them on: it refuses every call
that asks the kernel the question, and the job must then be refused just those names that another user has planted."""
import os

import pytest
from harness import PYTHON
from harness.rigs.file import RUN, in_own_mounts, script_file

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="other users' files need root")

STRICT_KERNEL = """
import ctypes, os, struct, sys
LOAD, AND, EQUAL, RETURN, OPENAT, OPENAT2 = 0x20, 0x54, 0x15, 0x06, 257, 437
# An openat2 whose size is 0 opens nothing: that is how a job finds out that the kernel has the call.
steps = [(LOAD, 0, 0, 0), (EQUAL, 0, 2, OPENAT2), (LOAD, 0, 0, 40), (EQUAL, 5, 4, 0),
         (EQUAL, 0, 4, OPENAT), (LOAD, 0, 0, 32), (AND, 0, 0, os.O_CREAT | os.O_NONBLOCK | os.O_EXCL),
         (EQUAL, 0, 1, os.O_CREAT | os.O_NONBLOCK), (RETURN, 0, 0, 0x50000 | 13), (RETURN, 0, 0, 0x7fff0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""

TRY_EACH = """
import errno, os, sys
os.chdir(sys.argv[1])
def attempt(name, call):
    try:
        call()
        print(name, "ok")
    except OSError as error:
        print(name, errno.errorcode[error.errno])
for name in "public/link", "public/link/", "to-link", "public/link/inner", "closed/link":
    attempt(name, lambda: os.stat(name))
for name in "public/file", "public/fifo", "closed/file":
    attempt(name, lambda: os.close(os.open(name, os.O_RDONLY | os.O_CREAT | os.O_NONBLOCK)))
"""

PLANT = """mkdir -m 1777 public; mkdir closed real; touch real/inner; ln -s public/link to-link
           for place in public closed; do touch $place/file; mkfifo $place/fifo; ln -s ../real $place/link; chown -h 4203 $place/*; done"""


@pytest.mark.parametrize("place", ["local disk", "the share"])
def test_the_kernel_decides_about_names_that_another_user_has_planted(lab, place):
    client = lab.client("client", user="0:0")
    top = lab.scratch if place == "local disk" else client.mount
    client.plain(f"cd {top}; {PLANT}")
    command = f"{PYTHON} {script_file(lab, TRY_EACH)} {top}"
    assert client.run(command).output == client.plain(command).output
    strict = client.plain(f"{PYTHON} {script_file(lab, STRICT_KERNEL, 'strict.py')} {RUN} {command}").output
    refused = [line.split()[0] for line in strict.splitlines() if not line.endswith(" ok")]
    slashed = ["public/link/"] * (place == "the share")  # on local disk the kernel walks that path itself
    assert refused == ["public/link", *slashed, "to-link", "public/file", "public/fifo"] and strict.count("EACCES") == len(refused)


def test_a_job_talks_to_itself_through_a_planted_fifo_if_the_kernel_lets_it(lab):
    client = lab.client("client")
    client.plain(f"cd {lab.scratch}; {PLANT}")
    script = f"cd {lab.scratch}/public; timeout 10 cat fifo & sleep 0.3; echo through >fifo || : <>fifo; wait"
    assert client.run(script).output == client.plain(script).output


def test_no_link_on_a_nosymfollow_mount_is_followed_wherever_it_is_in_a_path(lab):
    client = lab.client("client")
    client.plain("echo shared >file")
    script = script_file(lab, f"""cd {lab.scratch}/m; read x <{client.mount}/file; ln -s real fresh; mkdir sub; ln -s ../real sub/fresh
        for path in old/f fresh/f sub/fresh/f share/file old/ last real/f; do cat $path || :; done 2>&1; readlink last""", "script")
    (lab.scratch / "m").mkdir()
    plain, job = (in_own_mounts(client, f"""mount -t tmpfs -o nosymfollow m {lab.scratch}/m
        (cd {lab.scratch}/m; mkdir real; echo local >real/f; ln -s real old; ln -s real/f last; ln -s {client.mount} share)
        {launcher} sh {script}""").output for launcher in ("", RUN))
    assert plain.count("Too many levels") == 6 and job == plain


def test_a_hard_link_to_another_users_file_is_made_only_if_the_kernel_would(lab):
    """Root without CAP_FOWNER is held to fs.protected_hardlinks like anybody else."""
    client = lab.client("client", user="0:0")
    client.plain(f"echo x >header; for top in . {lab.scratch}; do (cd $top; touch setuid; ln -s x link; chown -h 4203 setuid link; "
                 "chmod 4777 setuid); done")
    script = script_file(lab, f"""read x <header; cp -a {lab.scratch}/link $TMPDIR
        for old in setuid link {lab.scratch}/setuid $TMPDIR/link; do ln -P $old $old.2 2>/dev/null && rm $old.2; echo $?; done""", "script")
    (lab.scratch / "tmp").mkdir()
    plain, job = (client.plain(f"TMPDIR={lab.scratch}/tmp setpriv --bounding-set=-fowner {launcher} sh {script}").output
                  for launcher in ("", RUN))
    assert job == plain
