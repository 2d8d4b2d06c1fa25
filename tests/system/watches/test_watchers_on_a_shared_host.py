"""A job on a shared host watches a mirror of each file, which only its user can reach."""
import pytest
from harness import PYTHON
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, BOB, EVE, Login, session
from harness.rigs.watches import STEPS, Watch

pytestmark = needs_root


@pytest.fixture
def desk(lab):
    lab.client("admin", user="0:0").plain("chmod 777 .")
    desk = lab.client("desk", user=f"{ALICE}:{ALICE}")
    desk.plain("umask 022; mkdir -p top/rtl; touch top/rtl/old.v")
    return desk


@pytest.fixture
def host(lab, desk):
    return lab.shared_host("farm", "10ms")


def watch_in_job(host, uid, path):
    return Watch(lambda script: Login(host, uid).start(script, "ahead", "run", "--"), path)


@pytest.mark.parametrize("author", ["a colleague", "a job", "the mount"])
def test_each_users_job_hears_each_kind_of_change_once(desk, host, author):
    watches = [watch_in_job(host, uid, "top/rtl") for uid in (ALICE, BOB)]
    change = {"a colleague": desk.plain, "a job": Login(host, ALICE).run, "the mount": Login(host, ALICE).plain}[author]
    for script, events in STEPS:
        change(f"cd top/rtl; {script}")
        for watch in watches:
            watch.hears(*events)
    assert [watch.heard.count("CREATE,ISDIR sim") for watch in watches] == [1, 1]


def test_a_watch_on_a_file_hears_its_changes_and_its_end(desk, host):
    file, folder = watch_in_job(host, ALICE, "top/rtl/old.v"), watch_in_job(host, ALICE, "top/rtl")
    desk.plain("echo more >>top/rtl/old.v")
    file.hears("MODIFY", "CLOSE_WRITE,CLOSE"), folder.hears("MODIFY old.v")
    desk.plain("rm -r top/rtl")
    file.hears("DELETE_SELF"), folder.hears("DELETE old.v", "DELETE_SELF")


@pytest.mark.parametrize("closing", ["chmod 711 top/rtl", "chmod 700 top"])
def test_a_user_who_has_been_shut_out_hears_no_colleague_and_gets_no_new_mirror(desk, host, closing):
    """P196. She also asks for the mirror by the name that Alice's job uses."""
    number = desk.plain("stat -c %i top/rtl").output.strip()
    alice, eve, thief = watch_in_job(host, ALICE, "top/rtl"), watch_in_job(host, EVE, "top/rtl"), session(host, EVE)
    thief(f"(ear := watch('.ahead-inodes/mirror-{ALICE}-{number}'))")
    desk.plain(f"{closing}; mkdir top/rtl/secret")
    alice.hears("CREATE,ISDIR secret")
    assert thief(f"watch('.ahead-inodes/mirror-{ALICE}-{number}')") in ("EACCES", "ESTALE")
    desk.plain("rmdir top/rtl/secret; chmod 755 top top/rtl; mkdir top/rtl/public")
    alice.hears("CREATE,ISDIR public"), eve.hears("CREATE,ISDIR public")
    assert "secret" not in f"{eve.heard} {thief('os.read(ear, 9999)')}"


def test_a_jobs_watch_outlasts_a_restart_of_the_host(desk, host):
    job = Login(host, ALICE).start(f"""{PYTHON} -uc 'import ctypes, os, struct
libc, IN_CREATE, IN_Q_OVERFLOW = ctypes.CDLL(None), 0x100, 0x4000
events = libc.inotify_init()
watch = libc.inotify_add_watch(events, b"top/rtl", IN_CREATE)
for awaited in (-1, IN_Q_OVERFLOW), (watch, IN_CREATE):
    print()
    while struct.unpack_from("iI", os.read(events, 32)) != awaited: pass'""", "ahead", "run", "--")
    job.read_line(), host.daemon("kill"), host.daemon("start"), job.read_line()
    desk.plain("touch top/rtl/new.v")
    job.finish()
