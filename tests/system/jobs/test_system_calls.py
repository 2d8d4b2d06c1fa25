"""System calls that the runtime answers by itself give the results, and the errors, that Linux gives."""
import fcntl
import glob
import re
import subprocess
from itertools import zip_longest
from pathlib import Path

import pytest
from harness import BIN, PROGRAMS, PYTHON, eventually, local
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest, proc_file, processes, supervisor_of

SOURCE = PROGRAMS / "like_linux.c"
PROBES = re.findall(r'\{"(\w+)", \1\}', SOURCE.read_text())


@pytest.mark.parametrize("probe", PROBES)
def test_a_probe_prints_the_same_as_on_local_disk(lab, probe):
    client, program = lab.client("client", "2ms"), lab.scratch / "like_linux"
    local(f"gcc -w -pthread {SOURCE} -o {program}; mkdir native in_job", lab.scratch)
    expected = local(f"{program} {probe}", lab.scratch / "native").output.splitlines()
    assert expected
    for folder in ".", lab.scratch / "in_job":
        seen = client.run(f"cd {folder}; {program} {probe}").output.splitlines()
        differences = [f"{one} | {other}" for one, other in zip_longest(expected, seen) if one != other]
        assert not differences, "\n".join(differences)


def test_the_old_getdents_runs_ahead_and_shows_no_stale_name(lab):
    local(f"gcc -w -pthread {SOURCE} -o like_linux", lab.scratch)
    stale = Stale(lab, f"""{PAUSE}; read name <header; mkdir place; cd place; : >$name
        {lab.scratch}/like_linux old_listing; exec -a listed cat""")
    eventually(lambda: any("listed\0" in proc_file(pid, "cmdline") for pid in processes(stale.job)))
    output = stale.heal().output
    assert f"{NEW}: type 8" in output and OLD not in output


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text() != "core\n", reason="core files go elsewhere")
@pytest.mark.lab(leases=False)  # test_leases.py has the case with leases
def test_a_core_file_leaves_out_the_memory_of_the_job(lab):
    job = lab.client("client").run("ulimit -c unlimited; sh -c 'kill -ABRT $$' || stat -c %s core*")
    assert 0 < int(job.output) < 32 << 20


@pytest.mark.parametrize("namespaces", ["--user --map-current-user", "--user --map-root-user --pid --fork --mount-proc"])
def test_a_job_runs_in_a_user_namespace(lab, namespaces):
    if local(f"unshare {namespaces} true", status=None).status != 0:
        pytest.skip("user namespaces are not allowed here")
    client = lab.client("client", "5ms")
    client.plain("echo old >file")
    assert client.plain(f"unshare {namespaces} {BIN}/ahead run -- sh -c 'cat file; echo new >file'").output == "old\n"
    assert client.plain("cat file").output == "new\n"


def test_a_user_namespace_renumbers_owners_as_it_does_on_the_mount(lab):
    unshare = "unshare --map-user=4242 --map-group=4343"
    if local(f"{unshare} true", status=None).status != 0:
        pytest.skip("user namespaces are not allowed here")
    client = lab.client("client", "5ms")
    script = "sh -c ': >file; stat -c %u:%g file; chown 4242:4343 file && echo own; chown 7 file || echo unmapped; rm file' 2>&1"
    expected = client.plain(f"{unshare} {script}").output
    assert expected.startswith("4242:4343\nown\n")
    assert client.plain(f"{unshare} {BIN}/ahead run -- {script}").output == expected


def test_a_wrong_guess_wakes_nobody_through_a_shared_futex(lab):
    office, centre, woken = lab.client("office", "20ms"), lab.client("centre"), lab.scratch / "woken"
    local(f"gcc -w {SOURCE.with_name('futex_after_guess.c')} -o program", lab.scratch)
    centre.plain("echo old >name")
    job = office.start(f"cat name >/dev/null; {lab.scratch}/program {woken}", stdin=subprocess.PIPE)
    job.read_line()
    office.link("--cut")
    centre.plain("echo new >name")
    job.tell()
    await_rest(job)
    office.link("--heal")
    assert job.finish().output == "new\n" and job.stats["wrong_guesses"] > 0
    assert not woken.exists()


def test_a_pipe_loses_nothing_when_it_is_given_to_a_smaller_one_of_the_kernels(lab):
    job = lab.client("client").start(f"""{PYTHON} -uc 'import fcntl, os
reader, writer = os.pipe()
os.write(writer, bytes(60000))
print(os.readlink(f"/proc/self/fd/{{writer}}"))
input()
assert fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ) >= 60000
print(os.splice(reader, os.open("/dev/null", os.O_WRONLY), 60000))'""", stdin=subprocess.PIPE)
    name, kept = job.read_line().strip(), f"/proc/{supervisor_of(job)}/fd"
    with open(local(f"find {kept} -lname '{glob.escape(name)}' -print -quit", status=None).output.strip(), "wb") as kernel_pipe:
        fcntl.fcntl(kernel_pipe, fcntl.F_SETPIPE_SZ, 8192)
    job.tell()
    assert job.finish().output == "60000\n"
