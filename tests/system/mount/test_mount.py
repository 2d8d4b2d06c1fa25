"""One client's mount behaves as a local disk does. test_posix.py tries the common calls at random."""
import errno
import os
import socket
import stat
import subprocess
import urllib.request

import pytest
from harness import BIN, local


def fails(code, function, *arguments):
    with pytest.raises(OSError) as caught:
        function(*arguments)
    assert caught.value.errno == code


def questions(lab):
    """How many batches and requests the server has answered."""
    address = lab.server_config(1)["metrics"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{address}/metrics").read().decode().splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(("ahead_batches", "ahead_requests")))


@pytest.mark.lab(leases=False)  # under a lease it asks nothing
def test_a_call_asks_the_server_once_however_deep_its_path(lab):
    deep = lab.client("client").mount / "a/b/c/d/e"
    deep.mkdir(parents=True)
    calls = [
        lambda: open(deep / "f", "w").close(), lambda: os.stat(deep / "f"), lambda: os.stat(deep),
        lambda: os.path.exists(deep / "absent"), lambda: os.stat(f"{deep}/../../d/e/f"),
        lambda: (deep / "f").read_bytes(), lambda: os.listdir(deep), lambda: os.access(deep, os.X_OK),
        lambda: os.close(os.open(deep, os.O_PATH)), lambda: os.mkdir(deep / "g"),
        lambda: os.rename(deep / "g", deep / "../g"), lambda: os.rmdir(deep / "../g"),
        lambda: os.link(deep / "f", deep / "h"), lambda: os.chmod(deep / "h", 0o600),
        lambda: os.truncate(deep / "h", 0), lambda: os.unlink(deep / "h"),
        lambda: subprocess.run(["/bin/pwd", "-P"], cwd=deep, check=True),
    ]
    for number, call in enumerate(calls):
        before = questions(lab)
        call()
        assert questions(lab) - before == 1, f"call {number}"


def test_entering_a_folder_asks_once_though_a_colleague_has_just_written_in_it(lab):
    client, colleague = lab.client("client", rtt="300ms"), lab.client("colleague")
    colleague.plain("mkdir d")
    os.listdir(client.mount / "d")
    (colleague.mount / "d/new").touch()
    before = questions(lab)
    subprocess.run(["/bin/true"], cwd=client.mount / "d", check=True)
    assert questions(lab) - before == 1


def test_programs_build_and_run_from_the_share(lab):
    client = lab.client("client")
    assert client.plain("""
        echo 'int puts(); int main() { return puts("hello") < 0; }' > hello.c; cc hello.c -o hello; ./hello
        printf '#!/bin/sh\necho script\n' > script; chmod +x script; ./script
        git init -q .; git add .; git -c user.name=a -c user.email=a@b commit -qm first; git fsck --no-progress
        cp /bin/sleep .; exec 3< <(exec ./sleep 0.3); git status --short""").output == "hello\nscript\n?? sleep\n"


def test_small_writes_that_race_with_their_verdicts_keep_their_order(lab):
    """A verdict sends the writes that have gathered, and so do close and fsync, on another thread."""
    lab.client("writer").plain("""seq 8 | xargs -P 8 -n 1 /usr/bin/python3 -Ic "
import os, sys
fd = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for turn in range(200):
    for _ in range(turn % 20 + 1):
        os.write(fd, b'x')
    os.fsync(fd)" """)
    assert lab.client("reader").plain("cat *").output == "x" * 8 * 2100


def test_a_file_larger_than_the_cache(lab):
    client = lab.client("client", settings=['cache_size = "16MiB"'])
    written = client.plain("head -c 100000000 /dev/urandom | tee big | cksum").output
    assert client.plain("cksum < big").output == written


def test_sparse_files(lab):
    fd, far, block = os.open(lab.client("client").mount / "f", os.O_CREAT | os.O_RDWR), 1 << 40, 65536
    os.pwrite(fd, b"x" * 3 * block, far)
    os.posix_fallocate(fd, far - block, 5 * block), os.posix_fallocate(fd, 2 * far - block, block)
    local(f"fallocate --punch-hole -o {far + block} -l {block} /proc/{os.getpid()}/fd/{fd}")
    edges = [0]
    for whence in [os.SEEK_DATA, os.SEEK_HOLE] * 2:
        edges.append(os.lseek(fd, edges[-1], whence))
    assert edges == [0, far, far + block, far + 2 * block, far + 3 * block]
    fails(errno.ENXIO, os.lseek, fd, edges[-1], os.SEEK_DATA)
    assert (os.fstat(fd).st_size, os.pread(fd, 2, far + block - 1)) == (2 * far, b"x\0")
    fails(errno.EFBIG, os.pwrite, fd, b"x", 1 << 60)
    os.close(fd)


def test_fifos_sockets_and_space(lab):
    client = lab.client("client")
    assert client.plain("mkfifo pipe; echo through > pipe & cat pipe").output == "through\n"
    with socket.create_server(str(client.mount / "socket"), family=socket.AF_UNIX), socket.socket(socket.AF_UNIX) as peer:
        peer.connect(str(client.mount / "socket"))
    assert stat.S_ISSOCK(os.stat(client.mount / "socket").st_mode)
    assert os.statvfs(client.mount).f_bavail > 0


def test_a_file_without_a_name_can_be_given_one(lab):
    client, other = lab.client("client"), lab.client("other")
    folder = os.open(client.mount, os.O_RDONLY)
    file = os.open(client.mount, os.O_TMPFILE | os.O_RDWR, 0o600)
    os.write(file, b"whole")
    assert (os.fstat(file).st_nlink, os.pread(file, 9, 0), os.listdir(other.mount)) == (0, b"whole", [])
    os.link(f"/proc/self/fd/{file}", "named", dst_dir_fd=folder)
    os.close(file)
    os.close(folder)
    assert other.plain("stat -c '%n %h %a' *; cat named").output == "named 1 600\nwhole"


def test_a_large_folder_is_listed_whole_while_it_is_emptied(lab):
    client = lab.client("client")
    client.plain("mkdir many; cd many; seq -f '%0200g' 700 | xargs touch")
    for entry in os.scandir(client.mount / "many"):
        os.unlink(entry)
    os.rmdir(client.mount / "many")


def test_inodes_are_reached_by_number(lab):
    client = lab.client("client")
    assert client.plain("""
        top=$PWD; mkdir -p a/b; echo kept > a/b/f; file=$(stat -c %i a/b/f); folder=$(stat -c %i a)
        cd a/b; ls -A $top $top/.ahead-inodes/$folder/b | grep -v :; /bin/pwd | tail -c 5
        rm f; cat $top/.ahead-inodes/$file; test ! -e $top/.ahead-inodes/12345""").output == "a\n\nf\n/a/b\nkept\n"


def test_what_a_job_has_saved_shows_at_once(lab):
    client = lab.client("client", rtt="20ms")
    client.plain("printf old > f; touch -d 2001-01-01 f; cat f; test ! -e g")
    client.run("printf new 1<> f; touch -d 2001-01-01 f; touch g")
    assert client.plain("cat f g").output == "new"
    with open(client.mount / "f", "rb", buffering=0) as held:
        client.run("printf newer > f")
        assert held.read() == b"newer"


def test_modes_are_enforced_for_the_certified_user(lab):
    owner, other = lab.client("owner"), lab.client("other", user="4242:4242")
    owner.plain("""mkdir -m 700 closed; mkdir -m 1777 open; echo x > closed/f; echo x > open/theirs
        echo x > secret; chmod 600 secret; cp /bin/true tool; chmod 744 tool""")
    at = other.mount
    fails(errno.EACCES, os.stat, at / "closed/f")
    fails(errno.EACCES, os.listdir, at / "closed")
    fails(errno.EACCES, os.chdir, at / "closed")
    fails(errno.EACCES, open, at / "secret")
    fails(errno.EACCES, open, at / "open/theirs", "w")
    fails(errno.EACCES, os.truncate, at / "open/theirs", 0)
    fails(errno.EACCES, os.mkdir, at / "new")
    fails(errno.EPERM, os.unlink, at / "open/theirs")
    fails(errno.EPERM, os.chmod, at / "secret", 0o666)
    other.plain("./tool", status=126)
    assert other.plain("(umask 222; echo mine > open/mine); stat -c '%u %a' open/mine").output == "4242 444\n"
    fails(errno.EACCES, open, at / "open/mine", "a")


def test_a_bad_configuration_is_explained(lab):
    (lab.scratch / "client.toml").write_text("mount = 'm'\nfolder = 'f'\nservers = []\ncredentials = 'c'\ncashe = 1\n")
    assert "client.toml:5" in local(f"{BIN}/ahead client --config client.toml", lab.scratch, status=1).errors
