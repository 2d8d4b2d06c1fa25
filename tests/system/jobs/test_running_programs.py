"""Nobody may write to a program while it runs, though the kernel does not know that a job's do."""
import subprocess

import pytest
from harness import PYTHON
from harness.rigs.file import script_file

PLACES = {"share": ".", "local disk": "$LOCAL", "temporary folder": "${TMPDIR:-$LOCAL}"}
START = "coproc ./tool; echo >&${COPROC[1]}; read -u ${COPROC[0]}"


@pytest.mark.parametrize("place", PLACES)
def test_a_program_that_the_job_runs_cannot_be_written(lab, place):
    """`cp -f` should get ETXTBSY and make a new file."""
    script = f"""cd {PLACES[place]}; cp /bin/cat tool; ln -f tool running; {START}
        cp -f /bin/true tool; cmp running /bin/cat; cmp tool /bin/true; kill $!; wait; rm tool running"""
    client = lab.client("client", "20ms")
    client.plain(script, env={"LOCAL": lab.scratch}), client.run(script, env={"LOCAL": lab.scratch})


WHEN = """
import errno, os, shutil, subprocess
def attempts():
    for call in lambda: os.close(os.open("tool", os.O_WRONLY)), lambda: os.truncate("tool", os.stat("tool").st_size):
        try:
            yield call() or "free"
        except OSError as error:
            yield errno.errorcode[error.errno]
shutil.copy("/bin/sh", "tool")
for script in "echo; read x", "(echo; read x <&3) & exit", "exec /bin/sh -c 'echo; read x'":
    tool = subprocess.Popen(["./tool", "-c", f"exec 3<&0; {script}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    tool.stdout.readline()
    if "exit" in script:
        tool.wait()
    print(*attempts())
    tool.communicate()
    print(*attempts())
os.remove("tool")
"""


@pytest.mark.parametrize("place", PLACES)
def test_a_program_is_busy_through_a_fork_and_until_an_execve_or_its_end(lab, place):
    client, script = lab.client("client", "20ms"), f"cd {PLACES[place]}; {PYTHON} {script_file(lab, WHEN)}"
    for run in client.plain, client.run:
        assert run(script, env={"LOCAL": lab.scratch}).output == "ETXTBSY ETXTBSY\nfree free\n" * 2 + "free free\n" * 2


def test_a_new_file_with_the_number_of_a_removed_program_can_be_written(lab):
    """The process has a copy of a program whose writes were held, so the disk is free to use the inode again."""
    lab.client("client", "20ms").run(f""": >guess; cd $TMPDIR; cp /bin/cat tool; {START}; rm tool
        for n in $(seq 20); do sync .; cp /bin/true new$n; cp /bin/false new$n; sleep 0.05; done; kill $!""")


@pytest.mark.lab(leases=False)  # it needs a guess
def test_a_program_that_has_ended_on_a_wrong_guess_is_still_busy(lab):
    office, centre = lab.client("office", "400ms"), lab.client("centre")
    centre.plain("echo stop >order")
    office.run("cat order")
    job = office.start(f"""cd {lab.scratch}; cp /bin/dash tool; mkfifo never; exec 3<&0
        ./tool -c 'echo started; read x <&3; read x <$0; [ $x = stop ] || read x <never' {office.mount}/order &
        while [ ! -e flag ]; do sleep 0.01; done; sleep 0.1; {{ : >>tool; }} 2>/dev/null && echo written || echo busy; kill $!""",
                       stdin=subprocess.PIPE)
    assert job.read_line() == "started\n"
    centre.plain("echo stay >order")
    job.tell(), (lab.scratch / "flag").touch()
    assert job.finish().output.endswith("busy\n")


@pytest.mark.parametrize("place", [".", "$TMPDIR"])
def test_a_process_cannot_start_what_it_has_open_for_writing(lab, place):
    script = f"""cd {place}; cp /bin/echo tool; echo '#!./tool' >script; chmod +x script
        for open in tool script other; do ./script 3>>$open 2>&1 | grep -c busy || :; done"""
    assert lab.client("client").run(script).output == "1\n1\n0\n"


@pytest.mark.parametrize("case", [pytest.param("an outsider writes", marks=pytest.mark.known_bug("jobs7")),
                                  "it is open for writing"])
def test_the_kernel_knows_that_a_job_runs_a_program(lab, case):
    """Only an execve of the file itself makes the kernel refuse these."""
    attempt = {"an outsider writes": f"{START}; setpriv sh -c ': >>tool'", "it is open for writing": "exec 3>>tool; ./tool </dev/null"}[case]
    assert "busy" in lab.client("client").run(f"cd {lab.scratch}; cp /bin/cat tool; {{ {attempt}; }} 2>&1 || :").output
