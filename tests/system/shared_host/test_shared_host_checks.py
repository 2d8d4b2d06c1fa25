"""A shared host's kernel judges modes and access lists too, by attributes that any user's call may have given it."""
import os

import pytest
from harness import PYTHON, eventually
from harness.access_lists import ACCESS, packed
from harness.lab import KERNEL
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, BOB, EVE, TEAM, Login, session

pytestmark = needs_root


@pytest.fixture
def centre(lab):
    centre = lab.client("centre", user="0:0")
    centre.plain("chmod 1777 .; mkdir -p a/b/c; echo text >a/b/c/file")
    return centre


@pytest.fixture
def host(lab, centre):
    return lab.shared_host("farm")


def test_an_access_list_admits_and_refuses_where_no_request_is_sent(centre, host):
    centre.plain("mkfifo pipe; mkdir hall")
    bob, eve = session(host, BOB), session(host, EVE, TEAM)
    uses = ["os.close(os.open('pipe', os.O_RDWR))", "os.close(watch('hall'))", "os.chdir('hall') or os.chdir('..')"]
    for entries, answers in [(f"u:{BOB}:rwx,g::-", ["None", "EACCES"]), (f"u:{BOB}:-,g::-,g:{TEAM}:rwx", ["EACCES", "None"])]:
        for name in "pipe", "hall":
            os.setxattr(centre.mount / name, ACCESS, packed(f"u::rwx,{entries},m::rwx,o::-"))
        assert [[bob(use), eve(use)] for use in uses] == [answers] * 3


@pytest.mark.parametrize("path", ["'.'", "os.getcwd()", "'a'"])
def test_an_access_list_that_a_colleague_has_changed_is_shown(centre, host, path):
    bob = session(host, BOB)
    for rights in "rwx", "rx", "rwx":
        wanted = packed(f"u::rwx,u:{BOB}:{rights},g::rx,m::rwx,o::rx")
        os.setxattr(centre.mount / ("a" if path == "'a'" else "."), ACCESS, wanted)
        assert bob(f"os.getxattr({path}, '{ACCESS}')") == str(wanted)


@pytest.mark.parametrize("use, closing, opening, refusal", [
    ("open('a/b/c/file').close()", "chmod 700 a/b", "chmod 755 a/b", "EACCES"),
    ("os.rmdir(os.mkdir('a/b/new') or 'a/b/new')", "chmod 755 a/b", "chmod 777 a/b", "EACCES"),
    ("os.truncate('a/b/c/file', 1)", "chmod 644 a/b/c/file", "chmod 666 a/b/c/file", "EACCES"),
    ("os.chmod('a/b/c/file', 0o644)", "chown 0 a/b/c/file", f"chown {BOB} a/b/c/file", "EPERM"),
    ("os.rename('own', 'other') or os.rename('other', 'own')", "touch own; chown 0 own", f"chown {BOB} own", "EPERM"),
    ("os.close(watch('a/b'))", "chmod 711 a/b", "chmod 755 a/b", "EACCES"),
], ids=["search", "make", "truncate", "chmod", "sticky", "watch"])
def test_a_colleagues_change_of_rights_counts_at_once_either_way(centre, host, use, closing, opening, refusal):
    """The link is slow, so that the call comes before the news."""
    bob = session(host, BOB)
    host.link("--rtt=60ms")
    for _ in range(2):
        centre.plain(closing)
        assert bob(use) == refusal
        centre.plain(opening)
        assert bob(use) == "None"


def test_a_chmod_under_open_files_holds_for_new_opens_while_they_are_being_written(centre, host):
    Login(host, ALICE).plain("touch log")
    writer = Login(host, ALICE).start(f"exec {PYTHON} -uc 'import os\nprint()\nwhile True: os.pwrite(3, b\"x\", 0)' 3>log")
    writer.read_line()
    bob = session(host, BOB)
    for mode, answer in [(0o600, "EACCES"), (0o644, "None")] * 10:
        (centre.mount / "log").chmod(mode)
        assert bob("open('log').close()") == answer
    writer.process.kill()


def test_root_who_is_nobody_on_the_share_is_told_nobodys_rights(centre, host):
    centre.plain("mkdir -m 700 closed; touch secret; chmod 600 secret")
    tests = ["-r secret", "-w a/b/c/file", "-x closed", "-w a", "-r a/b/c/file", "-x a"]
    assert [host.plain(f"/usr/bin/test {test}", None).status for test in tests] == [1, 1, 1, 1, 0, 0]
    assert "Permission denied" in host.plain("cd closed", 1).errors


def test_a_job_can_map_and_sync_the_read_only_file_that_it_is_making(centre, host):
    """It opens the file again by its number, which the kernel would refuse its owner."""
    alice = Login(host, ALICE)
    assert alice.run(f"""{PYTHON} -c 'import mmap, os
os.posix_fallocate(file := os.open("made", os.O_RDWR | os.O_CREAT, 0o444), 0, 4)
view = mmap.mmap(file, 4); view[:] = b"text"; view.flush(); os.fsync(file)'; stat -c %a made""").output == "444\n"
    assert alice.plain("stat -c %a made; cat made; /usr/bin/test ! -w made").output == "444\ntext"
    for user in alice, Login(host, BOB):
        assert "Permission denied" in user.plain("echo more >>made", 1).errors


def test_an_open_file_is_written_behind_a_cut_link(centre, host):
    """The kernel's checks of the daemon's own calls must wait for nothing."""
    alice = session(host, ALICE)
    alice("(view := mmap.mmap(file := os.open('own', os.O_RDWR | os.O_CREAT), os.write(file, b'....')))[:], os.fsync(file)")
    host.link("--cut")
    assert alice("os.pwrite(file, b'text', 0), view[:]") == "(4, b'text')"
    host.link("--heal")


def test_two_users_writes_to_the_same_bytes_are_saved_in_their_order(centre, host):
    centre.plain("install -m 666 /dev/null common")
    users = session(host, ALICE), session(host, BOB)
    for user in users:
        user("(file := os.open('common', os.O_WRONLY))")
    host.link("--rtt=40ms")
    users[0]("[os.pwrite(file, b'old', 0) for _ in range(3)]"), users[1]("os.pwrite(file, b'new', 0)")
    for user in users:
        user("os.close(file)")
    assert centre.plain("cat common").output == "new"


def test_a_look_by_a_user_with_an_old_cache_does_not_cut_off_anothers_stores(centre, host):
    centre.plain("install -m 666 /dev/null common")
    alice, bob = session(host, ALICE), session(host, BOB)
    bob("(file := os.open('common', 0))"), alice("(file := os.open('common', os.O_RDWR))")
    host.link("--rtt=40ms")
    for pages in range(1, 6):
        alice(f"os.pwrite(file, b'.', {pages} * 4096 - 1), (view := mmap.mmap(file, {pages} * 4096)).__setitem__(-2, 120)")
        assert bob("os.fstat(file).st_size, os.stat('common').st_size") == f"{pages * 4096, pages * 4096}"
        assert alice("view[-2:], view.flush()") == "(b'x.', None)"
    assert (centre.mount / "common").read_bytes().count(b"x.") == 5


@pytest.mark.skipif(KERNEL < (6, 9), reason="RWF_NOAPPEND came with Linux 6.9")
def test_a_host_that_cannot_inspect_its_users_judges_them_and_lets_a_write_set_o_append_aside_beyond_the_end(lab, centre):
    centre.plain("mkdir -m 711 hall")
    lab.launcher = ["setpriv", "--bounding-set=-sys_ptrace"]
    alice = session(lab.shared_host("farm"), ALICE)
    assert [alice("oct(os.stat('hall').st_mode)"), alice("watch('hall')")] == ["0o40711", "EACCES"]
    alice("os.write(log := os.open('log', os.O_RDWR | os.O_CREAT | os.O_APPEND), b'old')")
    assert alice("os.pwritev(log, [b'new'], 5, 0x20), os.pread(log, 9, 0)") == r"(3, b'old\x00\x00new')"


@pytest.mark.parametrize("how", [Login.plain, Login.run])
def test_a_user_who_is_nobody_on_the_share_can_use_what_they_have_made(lab, centre, how):
    bob = Login(lab.shared_host("farm", policy=f"host;users={ALICE};local-users"), BOB)
    script = "umask 077; mkdir own; cd own; echo one >file; echo two >>file; cp /bin/cat .; ./cat file; stat -c '%a %u' . file"
    assert how(bob, script).output == "one\ntwo\n700 65534\n600 65534\n"
    alice = session(bob.host, ALICE)
    alice("os.symlink('own', 'link')")
    assert [alice(use) for use in ("open('own/file')", "os.listdir('own')", "watch('own')", "watch('link')")] == ["EACCES"] * 4


@pytest.mark.known_bug("fifo6")
@pytest.mark.parametrize("use", ["os.mkfifo('pipe', 0o600) or os.close(os.open('pipe', os.O_RDWR))",
                                 "(door := listen('door')) and connect('door')"], ids=["fifo", "socket"])
def test_a_user_who_is_nobody_on_the_share_can_use_their_own_fifo_or_socket(lab, centre, use):
    bob = session(lab.shared_host("farm", policy=f"host;users={ALICE};local-users"), BOB)
    assert bob(use) == "None"


def test_a_name_can_be_linked_though_another_user_has_heard_that_its_former_file_is_gone(centre, host):
    """Alice may not list the folder, so she is not told of the new file. The kernel refuses to link one that has no links."""
    centre.plain("mkdir -m 733 box")
    alice, bob = session(host, ALICE), session(host, BOB)
    alice("open('box/file', 'w').close()"), bob("(old := os.open('box/file', 0))")
    centre.plain("umask 0; printf new >box/new; mv box/new box/file")
    eventually(lambda: bob("os.fstat(old).st_nlink") == "0")
    assert alice("os.link('box/file', 'link'), open('link').read()") == "(None, 'new')"
    centre.plain("rm link box/file")
    assert alice("os.link('box/file', 'again')") == "ENOENT"
