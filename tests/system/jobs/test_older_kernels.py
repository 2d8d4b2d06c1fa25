"""The client on kernels like RHEL's, as far as a seccomp filter can make this one like them."""
import os
import re

import pytest
from harness import BIN, local
from harness.older_kernel import NEEDS, launcher
from harness.stale import NEW, PAUSE, Stale

pytestmark = pytest.mark.unsanitized
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a user's filter keeps fusermount3 from mounting")


def doctor(client, feature):
    return local(f"{BIN}/ahead doctor --config {client.folder}/client.toml", wrapper=launcher(feature)).output


def test_each_missing_feature_is_named_and_makes_jobs_wait(lab):
    client = lab.client("ann")
    for feature in NEEDS:
        job = client.run(f"echo '{feature}' >f; cat f; exit 3", status=3, wrapper=launcher(feature))
        assert job.output == f"{feature}\n"
        lack = f"this kernel lacks {feature}( and SECCOMP_\\w+)?"
        assert re.fullmatch(f"ahead: {lack}, so this job does not run ahead\n", job.errors)
        assert job.stats["guesses"] == 0
        assert re.search(f"^warning +kernel +{lack}", doctor(client, feature), re.M)


def test_the_doctor_does_not_take_a_jobs_own_refusals_for_the_kernels(lab):
    client = lab.client("ann")
    assert re.match("ok +kernel", client.run(f"{BIN}/ahead doctor --config {client.folder}/client.toml", status=None).output)


@needs_root
def test_with_the_calls_of_4_18_the_mount_works_and_jobs_wait(lab):
    colleague = lab.client("colleague")
    lab.launcher = launcher("4.18")
    client = lab.client("ann")
    work = """mkdir -p d/e; cd d; echo 'int main() { return 7; }' >a.c; cc a.c -o e/../a; ./a || echo $?
              flock a.c sh -c 'echo more >>log'; sync -f .; ln -sf a.c link; wc -l <link"""
    assert client.plain(work, wrapper=lab.launcher).output == "7\n1\n"
    colleague.plain("echo theirs >>d/log")
    client.daemon("kill")
    client.daemon("start")
    job = client.run(work, wrapper=lab.launcher)
    assert job.output == "7\n1\n" and "does not run ahead" in job.errors
    assert colleague.plain("cat d/log").output == "more\ntheirs\nmore\n"
    assert not re.search("^FAULT", doctor(client, "4.18"), re.M)


@needs_root
def test_with_the_calls_of_5_14_jobs_run_ahead_and_are_rolled_back(lab):
    lab.launcher = launcher("5.14")
    script = f"""{PAUSE}; echo "int main() {{ __builtin_puts(\\"$(cat header)\\"); }}" >a.c; cc a.c; ./a.out | tee log"""
    stale = Stale(lab, script, wrapper=lab.launcher)
    job = stale.heal()
    assert (job.output, job.errors) == (f"{NEW}\n", "") and job.stats["wrong_guesses"] > 0
    assert stale.centre.plain("cat log").output == f"{NEW}\n"
    assert re.match("ok +kernel", doctor(stale.office, "5.14"))
