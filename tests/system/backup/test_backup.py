"""`ahead backup` and `ahead restore`: no slip with either may lose the share or open it."""
import fcntl
import os
import resource

from harness import Lab, ahead, eventually, local

# Prints each number once a file of that name is saved. A later file implies every earlier one.
COUNT = "mkdir -p count; for ((i = 1; ; i++)); do echo $i >count/$i && sync count/$i || exit; echo $i; done"


def test_a_backup_is_of_one_moment_and_restores_into_a_new_cluster(lab):
    listing = """cd tree; find . -printf '%p %y %m %U:%G %n %s %T@ %l\\n' | sort; cat $(find . -type f | sort) | sha256sum
                 python3 -c "import os; print(os.getxattr('a/big', 'user.k'))" """
    client, file = lab.client("client"), lab.scratch / "backup"
    client.plain("""mkdir -p tree/a/empty; cd tree; head -c 700000 /dev/urandom >a/big; ln a/big twin; ln -s a/big link
                    truncate -s 20M sparse; echo end >>sparse; mkfifo pipe; touch -d 2001-02-03 {1..200}; chmod 2750 a
                    python3 -c "import os; os.setxattr('a/big', 'user.k', b'v')" """)
    counting = client.start_plain(COUNT)
    eventually((client.mount / "count/20").exists)
    ahead(f"backup {lab.folder} {file}")
    counting.kill()
    assert "not empty" in ahead(f"restore {lab.folder} {file}", status=1).errors

    with Lab() as new:
        local(f"head -c -40 {file} >{file}.cut")
        assert "cut short" in ahead(f"restore {new.folder} {file}.cut", status=1).errors
        ahead(f"restore {new.folder} {file}")
        ahead(f"fsck {new.folder}")
        restored = new.client("client")
        assert restored.plain(listing).output == client.plain(listing).output
        counted = sorted(map(int, restored.plain("ls count").output.split()))
        assert len(counted) >= 20 and counted == list(range(1, len(counted) + 1))


def test_a_backup_never_replaces_what_is_not_a_file(lab):
    local("mkfifo tape; ln -s tape link; touch empty", lab.scratch)
    for name in "tape", "link", ".":
        assert "not a regular file" in ahead(f"backup {lab.folder} {name}", lab.scratch, status=1).errors
    assert (lab.scratch / "link").is_symlink() and (lab.scratch / "tape").is_fifo()
    for name in "tape", "empty", ".":
        assert "not a backup" in ahead(f"restore {lab.folder} {name}", lab.scratch, status=1).errors


def test_backup_typed_for_restore_keeps_the_good_backup(lab):
    client, file = lab.client("client"), lab.scratch / "backup"
    client.plain("head -c 100000 /dev/urandom >design")
    for _ in "first", "renewed":
        ahead(f"backup {lab.folder} {file}")
    good = file.read_bytes()
    with Lab() as new:
        assert "a backup of another cluster" in ahead(f"backup {new.folder} {file}", status=1).errors
    assert file.read_bytes() == good

    client.plain("rm design")
    assert "kept as" in ahead(f"backup {lab.folder} {file}").errors
    assert (lab.scratch / "backup.older-1").read_bytes() == good

    local("echo mine >notes", lab.scratch)
    assert "not a backup" in ahead(f"backup {lab.folder} notes", lab.scratch, status=1).errors
    assert local("cat notes; ls *backup* *notes*", lab.scratch).output == "mine\nbackup\nbackup.older-1\nnotes\n"


def test_a_backup_is_never_written_into_a_file_that_was_there(lab):
    lab.client("client").plain("echo secret >file")
    file = lab.scratch / "backup"
    with open(f"{file}.partial", "w+b") as planted:
        os.fchmod(planted.fileno(), 0o666)
        fcntl.flock(planted, fcntl.LOCK_EX)
        assert "another backup" in ahead(f"backup {lab.folder} {file}", status=1).errors
        fcntl.flock(planted, fcntl.LOCK_UN)
        ahead(f"backup {lab.folder} {file}")
        assert planted.read() == b""
    assert file.stat().st_mode & 0o777 == 0o600


def test_an_interrupted_restore_resumes_and_keeps_users_out_meanwhile(lab):
    listing = "find . -printf '%p %y %m %U:%G %n %s %T@\\n' | sort; cat $(find . -type f | sort) | sha256sum"
    client, file, other = lab.client("client"), lab.scratch / "backup", lab.scratch / "other"
    ahead(f"backup {lab.folder} {other}")
    client.run("chmod 755 .; for i in {1..40}; do mkdir d$i; head -c 2M /dev/urandom >d$i/f; ln d$i/f d1/link$i; done")
    ahead(f"backup {lab.folder} {file}")

    with Lab() as new:
        # A server that may write only 24 MiB to a file stops part of the way, however fast the machine is.
        resource.prlimit(new.pid("server-1"), resource.RLIMIT_FSIZE, (24 << 20, 24 << 20))
        ahead(f"restore {new.folder} {file} --patience 2s", status=1)
        new.server(1, "kill")
        new.server(1, "start")
        root = new.client("root", user="0:0")
        assert root.plain("stat -c %a:%u .; ls -d d1").output == "700:0\nd1\n"
        assert "half restored" in ahead(f"backup {new.folder} {lab.scratch}/half", status=1).errors
        assert "another backup" in ahead(f"restore {new.folder} {other}", status=1).errors

        assert "Resuming" in ahead(f"restore {new.folder} {file}").output
        ahead(f"fsck {new.folder}")
        assert root.plain(listing).output == client.plain(listing).output


def test_a_backup_carries_the_revocations(lab):
    file = lab.scratch / "backup"
    ahead(f"user revoke {lab.folder} leaver --unlisted")
    ahead(f"backup {lab.folder} {file}")
    with Lab() as new:
        # This stands for a certificate from an offline copy of the folder, which knows of no revocation.
        ahead(f"user add {new.folder} leaver --ids 1002:1002", new.scratch)
        ahead(f"restore {new.folder} {file}")
        assert "revoked" in ahead("doctor --config leaver/client.toml", new.scratch, status=1).output
