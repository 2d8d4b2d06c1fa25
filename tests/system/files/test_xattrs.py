"""Extended attributes of the share are cached, guessed and journalled like the rest."""
import subprocess

import pytest
from harness import PYTHON, eventually, local
from harness.stale import NEW, OLD, PAUSE, Stale, proc_file, processes

CALLS = """
import ctypes, errno, os
def show(call, *arguments):
    try:
        result = call(*arguments)
        print(sorted(result) if isinstance(result, list) else result)
    except OSError as error:
        print(errno.errorcode[error.errno])
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.mkdir("folder"), os.symlink("file", "link")
for subject in file, "folder", "link":
    show(os.listxattr, subject), show(os.getxattr, subject, "user.a"), show(os.removexattr, subject, "user.none")
    show(os.setxattr, subject, "user.a", b"1"), show(os.setxattr, subject, "user.b", b""), show(os.setxattr, subject, "user.c", bytes(300))
    show(os.setxattr, subject, "user.a", b"2", os.XATTR_CREATE), show(os.setxattr, subject, "user.d", b"2", os.XATTR_REPLACE)
    show(os.setxattr, subject, "user.a", b"3", os.XATTR_REPLACE), show(os.setxattr, subject, "user.a", b"3", 4)
    show(os.setxattr, subject, "user.", b""), show(os.setxattr, subject, "", b""), show(os.getxattr, subject, "user." + "n" * 300)
    os.chmod(subject, 0o700)
    show(os.removexattr, subject, "user.b"), show(os.listxattr, subject), show(os.getxattr, subject, "user.a")
    show(os.getxattr, subject, "user.c"), show(os.setxattr, subject, "user.big", bytes(70000))
show(lambda: os.setxattr("link", "user.a", b"1", follow_symlinks=False)), show(lambda: os.listxattr("link", follow_symlinks=False))
libc = ctypes.CDLL(None, use_errno=True)
print(libc.getxattr(b"file", b"user.c", None, 0), libc.getxattr(b"file", b"user.c", bytes(9), 9), ctypes.get_errno())
print(libc.listxattr(b"file", None, 0), libc.getxattr(b"file", b"user.c", 8, 999), ctypes.get_errno())
"""


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_calls_come_out_as_on_local_disk(lab, chaos):
    (lab.scratch / "calls.py").write_text(CALLS)
    script, dump = f"{PYTHON} {lab.scratch}/calls.py", "getfattr -d file folder"
    client = lab.client("client", "4ms")
    assert client.run(script, "--chaos", chaos).output == local(script, lab.scratch).output
    assert lab.client("other").run(dump).output == client.plain(dump).output == local(dump, lab.scratch).output


def test_cached_and_new_attributes_need_no_server(lab):
    office = lab.client("office")
    lab.client("centre").plain(": >fetched; setfattr -n user.a -v 1 fetched")
    office.run("getfattr -d fetched; : >written; setfattr -n user.a -v 2 written; chmod 600 written; ls -l")
    job = office.start(f"""{PAUSE}; for file in fetched written; do setfattr -n user.b -v 3 $file; cp -a $file $file.copy
        getfattr -d $file.copy >/dev/null; done; exec -a reached-the-end sleep 100""", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell()
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(job)), seconds=20)


def test_a_stale_attribute_is_neither_shown_nor_saved_again(lab):
    stale = Stale(lab, f"""setfattr -n user.theirs -v {OLD} calm; {PAUSE}
        setfattr -n user.ours -v $(getfattr --only-values -n user.theirs calm) calm; getfattr --only-values -n user.ours calm""",
                  change=f"setfattr -n user.theirs -v {NEW} calm")
    assert stale.heal().output == NEW
    assert OLD not in stale.centre.plain("getfattr -d calm").output


def test_processes_that_set_attributes_side_by_side_lose_none(lab):
    client = lab.client("client", "4ms")
    client.run(": >file; for n in {1..40}; do setfattr -n user.$n -v $n file & done; wait", "--chaos", "10")
    assert client.plain("getfattr -d file | grep -c =").output == "40\n"


@pytest.mark.parametrize("how", ["run", "plain"])
def test_whoever_may_write_a_file_and_not_read_it_may_add_an_attribute(lab, how):
    def setting(name):
        return f"""{PYTHON} -c 'import os; os.setxattr("file", "user.{name}", b"1")'"""
    lab.client("owner").plain(f"touch file; chmod 622 file; {setting('first')}")
    getattr(lab.client("office", user="1001:1001"), how)(setting("second"))


@pytest.mark.parametrize("how", ["run", "plain"])
def test_whoever_may_not_read_the_attributes_gets_linuxs_answers_and_keeps_the_others(lab, how):
    owner, office = lab.client("owner"), lab.client("office", user="1001:1001")
    owner.plain("touch file closed; for f in file closed; do setfattr -n user.a -v 1 $f; setfattr -n user.b -v 2 $f; done; chmod 622 file; chmod 600 closed")
    (lab.scratch / "changes.py").write_text("""import errno
from os import *
for call in ['setxattr("file", "user.a", b"3", XATTR_CREATE)', 'setxattr("file", "user.c", b"3", XATTR_REPLACE)', 'removexattr("file", "user.c")',
             'setxattr("file", "user.c", b"3", XATTR_CREATE)', 'setxattr("file", "user.c", b"4", XATTR_REPLACE)', 'removexattr("file", "user.b")',
             'setxattr("file", "user.d", bytes(65530))', 'setxattr("file", "user.", b"")', 'getxattr("file", "user.a")',
             'setxattr("closed", "user.a", b"", XATTR_CREATE)', 'removexattr("closed", "user.c")']:
    try: eval(call); print(0, end=" ")
    except OSError as failure: print(errno.errorcode[failure.errno], end=" ")
""")
    assert getattr(office, how)(f"{PYTHON} {lab.scratch}/changes.py").output == "EEXIST ENODATA ENODATA 0 0 0 ENOSPC EINVAL EACCES EACCES EACCES "
    owner.plain("chmod 644 file")
    for reading in office.run, owner.run, owner.plain:
        assert reading("getfattr -d file").output.split()[3:] == ['user.a="1"', 'user.c="4"']


@pytest.mark.parametrize("how, mode", [("run", 777), ("plain", 777), ("plain", 733)])
def test_a_guest_may_set_an_attribute_of_a_folder_above_a_volume(lab, how, mode):
    root = lab.client("root", user="0:0")
    root.plain(f"mkdir -m {mode} top; setfattr -n user.a -v 1 top")
    lab.volume("create", "top/volume")
    root.plain("touch -d @5 top")
    getattr(lab.client("guest", user="1001:1001"), how)(f"""{PYTHON} -c 'import os; os.setxattr("top", "user.b", b"2")'""")
    assert root.plain("getfattr -d top; stat -c %Y top").output.split()[3:] == ['user.a="1"', 'user.b="2"', "5"]
