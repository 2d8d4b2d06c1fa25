"""What is an ordinary error or limit on local disk does not end a job."""
import pytest
from harness import BIN, PYTHON, ahead, local
from harness.rigs.file import RUN, in_own_mounts, script_file
from harness.rigs.host import Login


def test_a_job_on_a_shared_host_may_print_while_it_uses_sqlite(lab):
    """Its user cannot write to the client's cache, and a store to a mapped file has no checkpoint."""
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    alice = Login(lab.shared_host("farm", rtt="10ms"), 4201)
    for number, run in enumerate([alice.plain, alice.run]):
        done = run(f"""{PYTHON} -uc 'if True:
            import sqlite3
            db = sqlite3.connect("db{number}", isolation_level=None)
            db.execute("pragma journal_mode=wal"), db.execute("create table t(x)")
            for n in range(20):
                print(n), db.execute("insert into t values(1)")'""")
        assert done.output.split() == list(map(str, range(20)))


REFUSED = {
    "a size beyond the file system's": "os.ftruncate(os.open(os.environ['TMPDIR'] + '/big', os.O_RDWR | os.O_CREAT), 1 << 45)",
    "the same outside $TMPDIR": "os.ftruncate(os.open(os.environ['OUT'] + '/big', os.O_RDWR | os.O_CREAT), 1 << 45)",
    "a write there": "os.pwrite(os.open(os.environ['TMPDIR'] + '/big', os.O_RDWR | os.O_CREAT), b'x', 1 << 45)",
    "a write to a sealed memfd": "os.write(sealed, b'x')",
    "a link to another mount": "os.link(os.environ['CACHE'] + '/file', os.environ['TMPDIR'] + '/link')",
}


@pytest.mark.parametrize("call", REFUSED)
def test_a_local_call_that_the_kernel_refuses_gives_its_error_to_the_program(lab, call):
    """Each of these calls fails on a healthy local disk, and programs go on."""
    client = lab.client("client", rtt="40ms")
    program = script_file(lab, f"""
import errno, fcntl, os
sealed = os.memfd_create("sealed", os.MFD_ALLOW_SEALING)
fcntl.fcntl(sealed, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
os.utime(".")
try:
    {REFUSED[call]}
except OSError as error:
    print(errno.errorcode[error.errno])
""")
    setting = f"""cd {lab.scratch}; mkdir -p tmp out cache; mount --bind cache cache; touch cache/file
        export TMPDIR=$PWD/tmp OUT=$PWD/out CACHE=$PWD/cache; cd {client.mount}"""
    expected = in_own_mounts(client, f"{setting}; {PYTHON} {program}; rm -f $OUT/big").output
    if not expected:
        pytest.skip("this file system allows it")
    assert in_own_mounts(client, f"{setting}; {BIN}/ahead run --private $CACHE -- {PYTHON} {program}").output == expected


def test_a_job_may_have_as_many_local_files_open_as_its_limit_allows(lab):
    """With the hard limit of 1,024 open files that the documents ask for, a process has 600 local files open for writing. For each,
    the supervisor might keep a sink's descriptor and a deferred description."""
    client = lab.client("client", rtt="40ms")
    program = script_file(lab, """
import os, sys
os.mkdir(sys.argv[1]), os.utime(".")
files = []
for n in range(600):
    os.stat("."), files.append(os.open(f"{sys.argv[1]}/{n}", os.O_WRONLY | os.O_CREAT))
for fd in files:
    os.write(fd, b"x")
print(len(files))
""")
    # A process that chooses to wait early opens its files itself, hence six. Each can take 600 round trips, so they go side by side.
    client.plain("mkdir {0..6}")
    jobs = [client.start_plain(f"ulimit -n 1024; {launcher} {PYTHON} {program} {lab.scratch}/{number}", cwd=str(number))
            for number, launcher in enumerate(["", *[RUN] * 6])]
    assert [job.finish().output for job in jobs] == ["600\n"] * 7


@pytest.mark.parametrize("redirection", [">", ">>"])
def test_standard_output_on_the_share_gives_its_program_the_error_of_a_full_quota(lab, redirection):
    """`ahead run program >log`, with the log in a volume whose quota is full. The program must be able to clean up."""
    client = lab.client("client", rtt="20ms")
    lab.volume("create", "project")
    ahead(f"quota set {lab.folder} project 64KiB")
    client.run("touch earlier")  # from its second job on, a client knows that the servers have room
    for launcher in "", RUN:
        done = client.plain(f"{launcher} sh -c 'head -c 100000 /dev/zero || exit 7' {redirection}project/log", status=None)
        assert done.status == 7, f"{launcher}: {done.errors}"


PRIVATE_RIGHTS = {
    "a folder is closed while another process fills it": """
        mkdir d; (for n in $(seq 100); do touch $share/flag; touch d/$n 2>/dev/null || true; sleep 0.005; done) &
        sleep 0.2; chmod 0 d; wait; chmod 700 d; rm -r d""",
    "fsync of a file that has become unreadable": f"""
        echo x >f; sleep 1; {PYTHON} -c 'if True:
            import os, sys
            fd = os.open("f", os.O_RDONLY)
            os.utime(sys.argv[1]), os.chmod("f", 0o200), os.fsync(fd)' $share/flag; rm f""",
}


@pytest.mark.parametrize("case", PRIVATE_RIGHTS)
def test_modes_in_the_temporary_folder_do_not_end_an_ordinary_users_job(lab, case):
    """Both scripts work on local disk. Root would pass them anyway."""
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    alice = Login(lab.shared_host("farm", rtt="100ms"), 4201)
    local("mkdir -m 1777 tmp", lab.scratch)
    for launcher in [], ["ahead", "run", "--"]:
        alice.start(f"touch flag; share=$PWD; cd $TMPDIR; {PRIVATE_RIGHTS[case]}", f"TMPDIR={lab.scratch}/tmp", *launcher).finish()
