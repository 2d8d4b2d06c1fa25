"""The share is the same under any name."""
import subprocess

import pytest
from harness import BIN, local

pytestmark = pytest.mark.skipif(subprocess.run(["unshare", "-m", "true"], stderr=subprocess.DEVNULL).returncode != 0,
                                reason="bind mounts need root")

SCRIPT = """: >$SHARE/project/fresh; [ -e $ALIAS/fresh ]; rm $ALIAS/fresh; [ ! -e $SHARE/project/fresh ]
    echo new >$SHARE/project/made; cat $ALIAS/made; echo newer >$ALIAS/made; cat $SHARE/project/made $FILE
    cd $ALIAS/sub; /bin/pwd -P; ls ../..; cat ../../beside; readlink /proc/self/fd/3 3<../made
    ln ../made $SHARE/link || :; mkdir $FROZEN/x || :; echo x >$FROZEN/project/made || :; rm $FROZEN/project/made || :; cat $FROZEN/project/made"""
MOUNT = "mount --bind $SHARE/project $ALIAS; mount --bind -o ro $SHARE $FROZEN; mount --bind $SHARE/project/made $FILE"


@pytest.mark.parametrize("start, is_late", [("$SHARE", False), ("$ALIAS/sub", False), ("$SHARE", True)])
def test_a_job_sees_through_bind_mounts_what_the_plain_mount_shows(lab, start, is_late):
    client, top = lab.client("client", "20ms"), lab.scratch / "top"
    names = {"SHARE": client.mount, "ALIAS": top / "alias", "FROZEN": top / "frozen", "FILE": top / "file"}
    env = {**{name: str(path) for name, path in names.items()}, "SCRIPT": f"/bin/pwd -P; {SCRIPT}"}
    local("mkdir -p $ALIAS $FROZEN $SHARE/project/sub; touch $FILE $SHARE/project/made; echo local >$ALIAS/../beside", env=env)

    def outcome(launcher):
        if is_late:  # the mounts are made once the job has started, which it says through a FIFO
            return local(f"""cd {top}; rm -f fifo back; mkfifo fifo back; unshare -m sh -ec '{{ read x <{top}/fifo; {MOUNT}; echo >{top}/back; }} &
                cd {start}; exec {launcher} bash -ec "echo >{top}/fifo; read <{top}/back; $SCRIPT" 2>&1'""", env=env).output
        return local(f"""unshare -m sh -ec '{MOUNT}; cd {start}; exec {launcher} bash -ec "$SCRIPT" 2>&1'""", env=env).output

    expected = outcome("")
    assert expected.count("newer\n") == 3 and expected.count("Read-only") == 3 and "cross-device" in expected
    assert outcome(f"{BIN}/ahead run --") == expected
