"""A program over its quota gets EDQUOT from its own call, and can delete files and carry on."""
import json
import subprocess

import pytest
from harness import ahead, eventually

MIB = 1 << 20
# Prints how many blocks were written before which call failed, makes room, and uses the same descriptor again.
FILL = """python3 -c '
import errno, os
ballast = os.open("ballast", os.O_WRONLY | os.O_CREAT)
os.write(ballast, b"b" * (1 << 20))
os.close(ballast)
file, blocks = os.open("file", os.O_WRONLY | os.O_CREAT | FLAGS), 0
try:
    while blocks < 1000:
        os.write(file, os.urandom(1 << 16))
        blocks += 1
except OSError as error:
    print(blocks, errno.errorcode[error.errno], os.fstat(file).st_size >> 16)
os.unlink("ballast")
os.write(file, b"x" * (1 << 16))
os.close(file)
print(os.stat("file").st_size >> 16)
'"""


LARGE = """/usr/bin/python3 -BIS -c '
import os
heap, file = bytearray(b"1") * (600 << 20), os.open("file", os.O_WRONLY | os.O_CREAT)
try:
    for blocks in range(100):
        os.write(file, b"x" * (1 << 17))
except OSError as error:
    print(blocks, os.strerror(error.errno))
'"""


def usage(lab):
    return json.loads(ahead(f"quota list {lab.folder} --json").output)


@pytest.mark.parametrize("way", ["mount", "mount, appending", "job", "job with wrong guesses"])
def test_the_write_that_does_not_fit_fails_and_deleting_makes_room(lab, way):
    client = lab.client("client", rtt="20ms")
    ahead(f"quota set {lab.folder} / 4MiB")
    script = FILL.replace("FLAGS", "os.O_APPEND" if "appending" in way else "0")
    done = client.plain(script) if "mount" in way else client.run(script, *["--chaos", "20"] * ("wrong" in way))
    assert done.output == "48 EDQUOT 48\n49\n"
    assert usage(lab)["volume"] == {"bytes": 49 << 16, "files": 1, "limit": 4 * MIB}
    df = "df -B1 --output=size,used . | tail -n 1"
    assert client.plain(df).output.split() == [str(4 * MIB), str(49 << 16)]
    assert client.run(f"rm file; {df}").output.split() == [str(4 * MIB), "0"]
    ahead(f"fsck {lab.folder}")


def test_a_shell_sees_the_failure_and_keeps_the_original(lab):
    client = lab.client("client", rtt="20ms")
    client.plain("head -c 1M /dev/urandom >design")
    ahead(f"quota set {lab.folder} . 1500KiB")
    for run in client.plain, client.run:
        done = run("cp design copy && rm design; rm copy; printf %999999s x >note || echo refused; rm note; ls")
        assert done.output == "refused\ndesign\n" and done.errors.count("quota exceeded") == 2
        # A file that dies within its batch is sent without its bytes, but not without its size.
        assert run("sh -c 'head -c 600K design >brief; echo $?; rm brief'").output == "1\n"
    ahead(f"quota set {lab.folder} . 1MiB")
    for run in client.plain, client.run:
        for grows in "touch new", "mkdir new", "ln design new", "fallocate -l 2M design", "setfattr -n user.k -v v design":
            assert "quota exceeded" in run(grows, status=1).errors
        run("mv design moved; chmod 600 moved; echo again | dd of=moved conv=notrunc status=none; mv moved design")
    ahead(f"quota set {lab.folder} . none")
    client.run("cp design copy")


def test_each_user_has_a_quota_of_their_own(lab):
    root, ann, bob = (lab.client(name, user=ids) for name, ids in [("root", "0:0"), ("ann", "7001:7001"), ("bob", "7002:7002")])
    root.plain("chmod 777 .")
    ahead(f"quota set {lab.folder} / 1MiB --each-user")
    ahead(f"quota set {lab.folder} / 3MiB --user 7002")
    assert "quota exceeded" in ann.run("head -c 2M /dev/zero >a", status=1).errors
    bob.run("head -c 2M /dev/zero >b")
    root.run("head -c 5M /dev/zero >r")
    assert "quota exceeded" in ann.plain("rm a; exec 3>gone; rm gone; head -c 2M /dev/zero >&3", status=1).errors

    own = json.loads(ahead("quota --json", bob.mount).output)
    assert [(one["uid"], one["bytes"], one["limit"]) for one in own["users"]] == [(7002, 2 * MIB, 3 * MIB)]
    assert "3" in ahead(f"quota {bob.mount}").output
    assert bob.plain("df -B1M --output=size,avail . | tail -n 1").output.split() == ["3", "1"]

    root.plain("setfattr -n user.key -v value r; chown 7001 r; ln b twin")
    assert "quota exceeded" in ann.plain("touch more", status=1).errors
    assert [(one["uid"], one["files"]) for one in usage(lab)["users"]] == [(7001, 1), (7002, 1)]
    ahead(f"fsck {lab.folder}")
    assert "was right" in ahead(f"quota recount {lab.folder} /").output


def test_bad_input_changes_nothing(lab):
    for words, complaint in [("/ lots", "SIZE"), ("nowhere 1GiB", "volume"), ("/ 1GiB --user no-such-user", "no user"),
                             ("/ 1GiB --user 5 --each-user", "not both")]:
        assert complaint in ahead(f"quota set {lab.folder} {words}", status=1).errors
    assert ahead("quota /", status=1).errors
    assert usage(lab) == {"counted": True, "each_user_limit": None, "users": [],
                          "volume": {"bytes": 0, "files": 0, "limit": None}}


@pytest.mark.lab(servers=3)
def test_usage_stays_exact_and_within_the_limit_through_failovers(lab):
    ahead(f"quota set {lab.folder} / 2MiB")
    churn = """for ((i = 0; ; i++)); do
                 head -c $((i % 7 * 90000)) /dev/urandom >NAME$((i % 9)) 2>/dev/null || rm -f NAME*
                 [[ ! -e stop ]] || exit 0; echo $i >>SCRATCH/NAME; done"""
    clients = {name: lab.client(name) for name in ("job", "mount")}
    writers = [(client.start if name == "job" else client.start_plain)(
        churn.replace("NAME", name).replace("SCRATCH", str(lab.scratch))) for name, client in clients.items()]

    def rounds():
        return [path.read_text().count("\n") if path.exists() else 0 for path in map(lab.scratch.joinpath, clients)]

    for _ in range(2):
        before = rounds()
        eventually(lambda: all(now > then + 15 for now, then in zip(rounds(), before)))
        leader = lab.leader()
        lab.server(leader, "kill")
        assert usage(lab)["volume"]["bytes"] <= 2 * MIB
        lab.server(leader, "start")
    ahead(f"quota set {lab.folder} / none")
    clients["mount"].plain("touch stop")
    for writer in writers:
        writer.finish()
    ahead(f"fsck {lab.folder}")


def test_a_large_process_gets_the_error_from_its_first_writes(lab):
    """It spares itself checkpoints while there is plenty of room, which it cannot know before its first verdict."""
    client = lab.client("client", rtt="100ms")
    lab.volume("create", "project", group=1)
    ahead(f"quota set {lab.folder} project 8MiB")
    client.run("sleep 0.3")  # so that the next job starts by knowing that the root volume has plenty
    assert client.run(LARGE, cwd="project").output == "64 Disk quota exceeded\n"


def test_a_long_write_that_is_cut_short_lets_go_of_its_file(lab):
    """Were the file still kept for the writer, the colleague would wait, and then take it by force."""
    client, colleague = lab.client("client"), lab.client("colleague")
    ahead(f"quota set {lab.folder} / 3MiB")
    writer = client.start_plain("""python3 -uc 'import os
print(os.write(os.open("file", os.O_WRONLY | os.O_CREAT), bytes(5 << 20))), input()'""", stdin=subprocess.PIPE)
    assert 0 < int(writer.read_line()) <= 3 * MIB
    before = colleague.wire_bytes()[0]
    colleague.plain("truncate -s 0 file")
    assert colleague.wire_bytes()[0] - before < 5000  # a deferred batch is sent again and again


def test_a_refused_name_in_a_folder_that_the_job_has_just_made(lab):
    """The rollback makes the folder anew, with another number, and the job once went round for ever."""
    client = lab.client("client", rtt="20ms")
    ahead(f"quota set {lab.folder} / 4KiB")
    job = client.run("""perl -e 'mkdir "d"; for (1 .. 12) { mkdir "d/$_" or print "$_ $!\\n" and last }'; ls d | wc -l""", timeout=60)
    assert job.output == "8 Disk quota exceeded\n7\n"


def test_a_descriptor_tells_the_size_of_its_own_volume(lab):
    lab.volume("create", "small")
    ahead(f"quota set {lab.folder} small 4MiB")
    client = lab.client("client")
    script = """python3 -c 'import os; os.statvfs("."); space = os.fstatvfs(os.open("small", 0)); print(space.f_blocks * space.f_frsize)'"""
    assert client.run(script).output == client.plain(script).output == f"{4 * MIB}\n"
