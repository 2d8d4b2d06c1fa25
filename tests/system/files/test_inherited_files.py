"""A descriptor that a job has inherited shows what the job itself has done to the file."""
import pytest
from harness import BIN
from harness.rigs.outsider import python

CASES = {
    "read": ("<file", "echo more >>file; cat", "first\nmore\n"),
    "size": ("<file", "echo more >>file; wc -c", "11\n"),
    "links": ("<file", "rm file; stat -c %h -", "0\n"),
    "sendfile": ("<file", "echo more >>file; " + python("import os; os.sendfile(1, 0, None, 99)"), "first\nmore\n"),
    "mapping": ("<file", "echo more >>file; " + python("import mmap, os; os.write(1, mmap.mmap(0, 0, prot=1))"), "first\nmore\n"),
    "mapping, then a write": ("<file", python('import mmap, os; m = mmap.mmap(0, 0, prot=1); m[0]; os.system("printf F 1<>file"); os.write(1, m)'), "First\n"),
    "mapping, then a store": ("<file", python('import mmap, os; own = mmap.mmap(os.open("file", 2), 0); own[0] = 70; m = mmap.mmap(0, 0, prot=1); own[1] = 73; os.write(1, m)'),
                              "FIrst\n"),
    "links, writable": ("<>file", "rm file; stat -c %h -", "0\n"),
    "mode, writable": ("<>file", "chmod 604 file; sleep 0.5; stat -c %a -", "604\n"),
    "mapping, appended": ("0>>file 3<file", "head -c 8K /dev/zero >&0; " + python("import mmap; print(mmap.mmap(3, 8192, prot=1)[-1])"), "0\n"),
    "flags": ("0>>file", python("import fcntl; fcntl.fcntl(0, fcntl.F_SETFL, 0)") + "; printf F >&0; cat file", "First\n"),
    "copy": ("<file", "echo more >>file; cat >copy; cat copy", "first\nmore\n"),
    "seek": ("<file", "echo more >>file; " + python("import os; print(os.lseek(0, 0, 2))"), "11\n"),
}


@pytest.mark.parametrize("case", CASES)
def test_an_inherited_descriptor_shows_the_jobs_own_changes(lab, case):
    client = lab.client("client", "200ms")
    redirection, script, expected = CASES[case]
    for run in f"{BIN}/ahead run --wait --", f"{BIN}/ahead run --":
        assert client.plain(f'echo first >file; {run} bash -c "$SCRIPT" {redirection}', env={"SCRIPT": script}).output == expected, run


@pytest.mark.parametrize("case", ["mapping, then a write", "mapping, then a store"])
def test_so_does_its_mapping_in_a_job_that_has_inherited_many_other_files(lab, case):
    redirection, script, expected = CASES[case]
    others = " ".join(f"{number}>other{number}" for number in range(10, 140))
    command = f'echo first >file; {BIN}/ahead run -- bash -c "$SCRIPT" {redirection} {others}'
    assert lab.client("client", "4ms").plain(command, env={"SCRIPT": script}).output == expected
