"""A client with `read_only = true` reads as any other, and changes nothing by any way."""
import os

import pytest
from harness import BIN, PYTHON, ROOT, ahead, local

SCRIPT = f"""exec 2>&1; cat file; ./tool; flock file echo locked; sort file >${{TMPDIR:-/tmp}}/$$; rm ${{TMPDIR:-/tmp}}/$$
    {PYTHON} -c 'import mmap, os; print(mmap.mmap(os.open("file", 0), 0, prot=1)[:], os.statvfs(".").f_flag & os.ST_RDONLY)'
    set +e; echo new >file; echo x >new; mkdir new; ln file new; ln -s file new; mv file new; chmod 0 file; touch file; rm file
    [ -w file ] || ls"""


def test_programs_and_jobs_read_and_cannot_write(lab):
    writer, reader = lab.client("writer"), lab.client("reader", "4ms", settings=["read_only = true"])
    writer.plain("cp /bin/true tool; mkdir folder")
    for text in "first", "after its daemon was killed":
        writer.plain(f"echo {text} >file")
        expected = reader.plain(SCRIPT).output
        assert expected.startswith(f"{text}\nlocked\nb'{text}\\n' 1\n") and expected.count("Read-only") == 9
        assert reader.run(SCRIPT).output == expected
        assert reader.run(SCRIPT, "--chaos", "0.2").output == expected
        reader.daemon("kill")
        reader.daemon("start")
    for words in f"import {lab.scratch} folder", "clone folder twin":
        assert "read-only" in ahead(words, reader.mount, status=1).errors
    ahead(f"export {reader.mount} {lab.scratch}/out")
    assert sorted(os.listdir(writer.mount)) == sorted(os.listdir(lab.scratch / "out")) == ["file", "folder", "tool"]


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")
def test_the_option_ro_of_an_fstab_line_holds_for_jobs(lab):
    lab.client("writer").plain("echo text >file")
    host = lab.shared_host("farm", policy="host;root")
    host.daemon("stop")
    mount = f"AHEAD={BIN}/ahead {ROOT}/packaging/mount.aheadfs {host.folder}/client.toml {host.mount}"
    local(f"{mount} -o ro,_netdev >/dev/null 2>&1")
    try:
        for run in host.plain, host.run:
            done = run("cat file; echo changed >file", status=1)
            assert done.output == "text\n" and "Read-only" in done.errors
        assert "unmount" in local(f"{mount} -o remount,rw", status=32).errors
    finally:
        local(f"umount -l {host.mount}")
