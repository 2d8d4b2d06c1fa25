"""An inotify watch on the share hears what colleagues and jobs have saved, on the mount and in a job."""
import os
import subprocess

import pytest
from harness import Client, Job, Lab, ahead, eventually, local
from harness.rigs import host_kernel as host_kernel_rig
from harness.rigs.callers import python
from harness.rigs.host import ALICE, EVE, Login, session
from harness.rigs.watches import STEPS, Watch
from harness.stale import NEW, PAUSE, Stale

host = host_kernel_rig.host
DEEP = "deep/" * 30  # Finding it again takes a round trip for each level.
CREATE, OVERFLOW = "0x100", "0x4000"


def watch_deep_folder(lab: Lab, office: Client) -> Job:
    """A job that prints the mask of each event."""
    office.plain(f"mkdir -p {DEEP}")
    job = office.start(python(lab, f"""
        import ctypes, struct
        libc = ctypes.CDLL(None)
        events = libc.inotify_init()
        print(libc.inotify_add_watch(events, b"{DEEP}", {CREATE}), flush=True)
        while True:
            print(hex(struct.unpack_from("4xI", os.read(events, 4096))[0]), flush=True)"""))
    job.read_line()
    return job


def restart_into_an_outage(lab: Lab, office: Client) -> None:
    office.daemon("stop"), office.link("--rtt", "200ms"), office.daemon("start"), office.link("--cut")
    eventually(lambda: "no answer from the servers" in lab.logs()["office"])


@pytest.mark.parametrize("author", ["a colleague", "a job"])
@pytest.mark.parametrize("watcher", ["by name", "from inside", "in a job", "in a job with wrong guesses"])
def test_a_watch_on_a_folder_hears_each_kind_of_change_and_changes_nothing(lab, author, watcher):
    farm, office = lab.client("farm"), lab.client("office", rtt="10ms")
    farm.plain("mkdir rtl; touch rtl/old.v")
    if "job" in watcher:
        watch = Watch(office.start, ".", *["--chaos", "20"] * ("wrong" in watcher), cwd="rtl")
    else:
        watch = Watch(office.start_plain, "rtl") if watcher == "by name" else Watch(office.start_plain, ".", cwd="rtl")
    for script, events in STEPS:
        (farm.plain if author == "a colleague" else office.run)(script, cwd="rtl")
        state = farm.plain("find . -printf '%p %i %s %m %C@ %T@\n'").output
        watch.hears(*events)
        assert sorted(office.plain("find . -printf '%p %i %s %m %C@ %T@\n'").output.splitlines()) == sorted(state.splitlines())


def test_a_watch_on_the_root_or_on_a_file_hears_too(lab):
    farm, office = lab.client("farm"), lab.client("office")
    farm.plain("mkdir rtl empty; touch rtl/top.v")
    root, file, folder = (Watch(office.start_plain, path) for path in (office.mount, "rtl/top.v", "empty"))
    farm.plain("touch new; echo >>rtl/top.v")
    root.hears("CREATE new"), file.hears("MODIFY")
    farm.plain("sed -i 1d rtl/top.v; rmdir empty")
    file.hears("DELETE_SELF"), folder.hears("DELETE_SELF")
    assert office.plain("ls . rtl").output.split() == [".:", "new", "rtl", "rtl:", "top.v"]


def test_a_watcher_hears_what_it_missed_while_the_servers_were_away(lab):
    farm, office = lab.client("farm"), lab.client("office")
    office.plain("mkdir rtl; cd rtl; touch edited removed same")
    watch = Watch(office.start_plain, "rtl")
    office.plain("ls -l rtl"), office.link("--cut")
    farm.plain("echo >>edited; rm removed; mkdir made", cwd="rtl")
    lab.server(1, "kill"), lab.server(1, "start"), office.link("--heal")
    watch.hears("MODIFY edited", "DELETE removed", "CREATE,ISDIR made")
    farm.plain("mkdir rtl/last"), watch.hears("CREATE,ISDIR last")
    assert not any("same" in event for event in watch.heard)


@pytest.mark.unsanitized
def test_a_watch_hears_while_the_daemon_searches_long_for_others(lab):
    """A preloaded library makes each descriptor take a tenth of a second, as if there were millions."""
    (lab.scratch / "slow.c").write_text("""#include <sys/syscall.h>
#include <unistd.h>
ssize_t readlinkat(int folder, const char* name, char* text, size_t room) {
  write(2, "searching\\n", 10), usleep(100000);
  return syscall(SYS_readlinkat, folder, name, text, room);
}""")
    local("cc -w -shared -fPIC slow.c -o slow.so", lab.scratch)
    farm = lab.client("farm")
    farm.start_plain("mkdir rtl; for _ in {1..600}; do exec {file}</dev/null; done; echo; exec sleep 200").read_line()
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/slow.so"]
    watch = Watch(lab.client("office").start_plain, "rtl")
    eventually(lambda: "searching" in lab.logs()["office"])
    farm.plain("touch rtl/new"), watch.hears("CREATE new")


def test_a_watch_in_a_job_outlasts_its_daemon(lab):
    farm, office = lab.client("farm"), lab.client("office")
    farm.plain("mkdir rtl")
    earlier = Watch(office.start, "rtl")
    office.daemon("kill"), office.daemon("start")
    farm.start_plain("while touch rtl/new && rm rtl/new; do sleep 0.2; done"), earlier.hears("CREATE new")


def test_a_jobs_watches_keep_their_numbers_and_are_told_of_each_gap(lab):
    lab.volume("create", "chip")
    farm, office = lab.client("farm", user="0:0"), lab.client("office", user="1000:1000")
    farm.plain("mkdir -p chip/rtl home/me gone unwanted; touch file; chmod 711 home; chmod 755 chip")
    job = office.start(python(lab, f"""
        import ctypes, struct
        libc, IN_CREATE_OR_MODIFY = ctypes.CDLL(None), 0x102
        events = libc.inotify_init()
        def watch(path): return libc.inotify_add_watch(events, path.encode(), IN_CREATE_OR_MODIFY)
        def hear(*awaited):
            left = set(awaited)
            while left:
                data = os.read(events, 4096)
                while data:
                    number, mask, _, length = struct.unpack_from("iIII", data)
                    assert (number, mask) in awaited or mask in (2, 0x4000), (number, mask)
                    left.discard((number, mask))
                    data = data[16 + length:]
            print(flush=True)
        rtl, me, gone, unwanted, file, local = map(watch, "chip/rtl home/me gone unwanted file {lab.scratch}".split())
        hear(), hear((-1, 0x4000), (gone, 0x8000))  # IN_Q_OVERFLOW, IN_IGNORED
        assert watch("chip/moved") == rtl and watch(".") > local and libc.inotify_rm_watch(events, unwanted) == 0
        hear((unwanted, 0x8000)), hear((-1, 0x4000)), hear((rtl, 0x100), (me, 0x100), (file, 2), (local, 0x100))"""))
    job.read_line(), office.daemon("kill"), farm.plain("mv chip/rtl chip/moved; rmdir gone"), office.daemon("start")
    job.read_line(), job.read_line(), office.daemon("stop"), office.daemon("start"), job.read_line()
    farm.plain(f"touch unwanted/new chip/moved/new home/me/new {lab.scratch}/new; echo >>file")
    job.finish()


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
@pytest.mark.parametrize("earlier_restarts", [0, 1])
def test_a_jobs_watch_outlasts_a_daemon_that_ends_while_the_watch_is_made_again(lab, ending, earlier_restarts):
    office = lab.client("office", "1ms", settings=["read_leases = false"])
    job = watch_deep_folder(lab, office)
    for _ in range(earlier_restarts):
        office.daemon("stop"), office.daemon("start")
        assert job.read_line().strip() == OVERFLOW
    restart_into_an_outage(lab, office)
    if ending != "control":
        office.daemon(ending)
    office.link("--heal"), office.link("--rtt", "1ms")
    if ending != "control":
        office.daemon("start")
    assert job.read_line().strip() == OVERFLOW
    lab.client("farm").plain(f"touch {DEEP}new")
    assert job.read_line().strip() == CREATE


def test_a_jobs_watch_outlasts_an_outage_in_which_it_cannot_be_made_again(lab):
    office = lab.client("office", "1ms", settings=["read_leases = false", 'patience = "2s"'])
    job = watch_deep_folder(lab, office)
    restart_into_an_outage(lab, office)
    eventually(lambda: "gave up after" in lab.logs()["office"])
    office.link("--heal"), office.link("--rtt", "1ms")
    assert job.read_line().strip() == OVERFLOW


@pytest.mark.parametrize("call", ["inotify_add_watch(events, b'/usr', 1)", "inotify_rm_watch(events, 2)"], ids=["add", "remove"])
def test_a_thread_that_waits_for_its_watches_to_be_made_again_stops_no_other(lab, call):
    """P24"""
    office = lab.client("office", "1ms", settings=["read_leases = false"])
    office.plain(f"mkdir -p {DEEP}")
    job = office.start(python(lab, f"""
        libc = ctypes.CDLL(None)
        events = libc.inotify_init()
        print(*(libc.inotify_add_watch(events, path, {CREATE}) for path in (b"{DEEP}", b"/usr"))), input()
        threading.Thread(target=lambda: print("call:", libc.{call})).start()
        print(input())"""), stdin=subprocess.PIPE)
    assert job.read_line() == "1 2\n"
    office.daemon("stop"), office.link("--rtt", "1s"), office.daemon("start")
    eventually(lambda: "deep" in ahead(f"status {office.mount}").output)  # The supervisor's search is among the slow calls.
    office.link("--cut"), job.tell()
    eventually(lambda: "for the client daemon" in ahead(f"status {office.mount}", status=None).output)
    job.tell("goes on\n")
    assert job.read_line() == "goes on\n"
    office.link("--heal"), office.link("--rtt", "1ms")
    assert job.read_line() == f"call: {2 if 'add' in call else 0}\n"
    job.finish()


def test_a_jobs_watches_outlast_rollbacks_while_they_are_made_again(lab):
    office = lab.client("office", "20ms", settings=["read_leases = false"])
    lab.client("farm").plain(f"mkdir -p {{0..3}}/{DEEP}")
    job = office.start(python(lab, f"""
        import ctypes, select, struct
        libc, number = ctypes.CDLL(None), next((n for n in (1, 2, 3) if not os.fork()), 0)
        events = libc.inotify_init()
        libc.inotify_add_watch(events, b"%d/{DEEP}" % number, {CREATE})
        os.write(1, b"set\\n")
        while not select.select([events], [], [], 0.05)[0]:
            os.stat("0")
        os.write(1, b"%#x\\n" % struct.unpack_from("4xI", os.read(events, 4096)))
        signal.pause()"""), "--chaos", "50")
    assert [job.read_line().strip() for _ in range(4)] == ["set"] * 4
    office.daemon("stop"), office.daemon("start")
    assert [job.read_line().strip() for _ in range(4)] == [OVERFLOW] * 4


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_job_that_is_adding_a_watch_outlasts_its_daemon(lab, ending):
    office = lab.client("office", "30ms", settings=["read_leases = false"])
    office.plain("mkdir rtl")
    job = office.start(python(lab, f"""
        libc = ctypes.CDLL(None, use_errno=True)
        events = libc.inotify_init()
        print()
        while libc.inotify_add_watch(events, b"rtl", {CREATE}) == 1:
            if os.path.exists("{lab.scratch}/enough"):
                sys.exit()
        sys.exit(os.strerror(ctypes.get_errno()))"""))
    job.read_line()
    for _ in range(6):
        office.daemon(ending), office.daemon("start"), office.plain("for _ in {1..5}; do stat rtl; done")
    (lab.scratch / "enough").touch()
    job.finish()


def test_a_watcher_never_hears_of_a_guess(lab):
    stale = Stale(lab, f"""exec 3< <(timeout 40 inotifywait -m -e create --format %f . 2>&1); read -u 3; read -u 3; {PAUSE}
        touch made-of-$(cat header); mkdir next; read -u 3 first; read -u 3 second; echo $first $second; kill $!""")
    assert stale.heal().output.splitlines()[-1] == f"made-of-{NEW} next"


def test_a_program_that_is_started_at_once_keeps_its_name(lab):
    office = lab.client("office")
    office.plain("mkdir bin")
    watch = Watch(office.start_plain, "bin")
    runner = office.start_plain("for n in {1..20}; do until [ -x bin/$n ]; do :; done;"
                                "bin/$n 0.1 & sleep 0.05; readlink /proc/$!/exe || :; done")
    for number in range(1, 21):
        office.run(f"cp /bin/sleep new; mv new bin/{number}")
    assert "deleted" not in runner.finish().output
    watch.hears(*(f"CREATE {number}" for number in range(1, 21)))


@pytest.mark.parametrize("way", ["start_plain", "start"])
def test_node_hears_a_colleague_and_itself(lab, way):
    farm, office = lab.client("farm"), lab.client("office", rtt="10ms")
    farm.plain("mkdir rtl")
    node = getattr(office, way)("""timeout 40 node -e 'const fs = require("fs");
        fs.watch("rtl", (kind, name) => name == "mine" ? process.exit(0) : fs.writeFileSync("rtl/mine", name)); console.log()'""")
    node.read_line(), farm.plain("touch rtl/theirs"), node.finish()
    assert farm.plain("cat rtl/mine").output == "theirs"


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")
@pytest.mark.parametrize("closing", ["chmod 711 top/rtl", "chmod 700 top"])
@pytest.mark.parametrize("is_hidden", [False, True])
def test_a_user_who_has_been_shut_out_hears_no_colleague_through_another_users_watch(lab, host, closing, is_hidden):
    farm = lab.client("desk", user=f"{ALICE}:{ALICE}")
    farm.plain("umask 022; mkdir -p top/rtl")
    eve = session(host, EVE)
    eve("(watcher := watch('top/rtl')), (ends := socket.socketpair())")
    if is_hidden:  # from /proc
        eve("socket.send_fds(ends[0], [b'.'], [watcher]), os.close(watcher)")
    alice = Watch(Login(host, ALICE).start, "top/rtl")
    at_home = Watch(lab.client("home", rtt="200ms", user=f"{ALICE}:{ALICE}").start_plain, "top/rtl")
    farm.plain(closing)
    for number in range(5):
        farm.plain(f"mkdir top/rtl/secret{number}"), at_home.hears(f"CREATE,ISDIR secret{number}")
    Login(host, ALICE).plain("chmod 755 top top/rtl; mkdir top/rtl/public"), alice.hears("CREATE,ISDIR public")
    heard = eve(f"os.read({'socket.recv_fds(ends[1], 1, 1)[1][0]' if is_hidden else 'watcher'}, 9999)")
    assert "public" in heard and "secret" not in heard
