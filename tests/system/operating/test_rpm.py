"""The client's RPM. There is no RHEL here, so its programs are run on Debian's glibc, and on conda-forge's copies of RHEL's."""
import re
import shutil
from pathlib import Path

import pytest
from harness import BIN, ROOT, local

pytestmark = pytest.mark.unsanitized
PROGRAMS = ["ahead", "ahead-admin", "ahead-client"]
# The newest that RHEL 8 has.
VERSIONS = {"GLIBC": (2, 28), "GCC": (7, 0, 0)}
LIBRARIES = {"libc.so.6", "libm.so.6", "libpthread.so.0", "libdl.so.2", "librt.so.1", "ld-linux-x86-64.so.2", "libgcc_s.so.1"}


@pytest.fixture
def programs(tmp_path):
    """The folder of the RPM's programs. The RPM lies in tmp_path."""
    local(f"{ROOT}/packaging/make-rpm {BIN}/../portable .; rpm2cpio aheadfs-client-*.rpm | cpio -id", tmp_path)
    return tmp_path / "usr/libexec/aheadfs"


def test_it_needs_nothing_that_rhel_8_lacks(programs, tmp_path):
    assert sorted(path.name for path in programs.iterdir()) == [*PROGRAMS, "ahead-runtime"]
    needs = local(f"rpm --dbpath {tmp_path}/db -qp --requires *.rpm", tmp_path).output
    libraries = re.findall(r"^(\S+\.so[.\d]*)\((.*?)\)", needs, re.M)
    assert ("libpthread.so.0", "GLIBC_2.2.5") in libraries
    assert {name for name, _ in libraries} <= LIBRARIES
    for family, number in (version.split("_") for _, version in libraries if version):
        assert tuple(map(int, number.split("."))) <= VERSIONS[family]
    others = re.findall(r"^(?!rpmlib|\S+\.so)\S+", needs, re.M)
    assert set(others) == {"/bin/bash", "/bin/sh", "fuse3", "rtld(GNU_HASH)", "util-linux"}
    assert "ahead doctor" in local("zcat usr/share/man/man1/ahead.1.gz", tmp_path).output


def use_glibc(programs, version):
    """Returns the path of its libc."""
    if not shutil.which("micromamba"):
        pytest.skip("RHEL's glibc comes from conda-forge, which takes micromamba")
    prefix = BIN.parent / f"glibc-{version}"
    if not (prefix / "lib/libgcc_s.so.1").exists():
        create = f"micromamba create -qy -p {prefix} -c conda-forge sysroot_linux-64={version} libgcc-ng"
        local(f"{create} --offline || {create}")
    glibc = prefix / "x86_64-conda-linux-gnu/sysroot/lib64"
    for name in PROGRAMS:
        local(f"patchelf --set-interpreter {glibc}/ld-linux-x86-64.so.2 {name}", programs)
        local(f"patchelf --force-rpath --set-rpath {glibc}:{prefix}/lib {name}", programs)
    return glibc / "libc.so.6"


@pytest.mark.parametrize("glibc", ["2.28", "2.34", "Debian's"])
def test_its_programs_mount_run_ahead_and_administer(programs, tmp_path, glibc):
    libc = Path("/lib/x86_64-linux-gnu/libc.so.6") if glibc == "Debian's" else use_glibc(programs, glibc)
    for name in "ahead-lab", "ahead-server":
        shutil.copy(BIN / name, programs)
    session = f"""PATH=$PWD/usr/bin:{programs}:$PATH
        ahead-lab up lab --servers 1 --owner $$; trap 'ahead-lab down {tmp_path}/lab' EXIT
        ahead-lab client lab ann --rtt 20ms; ahead-lab client lab bob --rtt 0ms
        grep -om1 '/.*/libc[-.][^/]*$' /proc/$(cut -d' ' -f1 lab/ann/pid)/maps
        ahead doctor --config lab/ann/client.toml | grep -c '^ok'
        ahead user add lab root --out root >/dev/null
        mkdir tree; echo 'int main() {{ __builtin_puts("built"); }}' >tree/a.c; ahead import tree lab/bob/mnt/tree >/dev/null
        cd lab/ann/mnt/tree
        ahead run --chaos 20 --stats {tmp_path}/stats -- sh -c 'make -s a; ./a'
        cd {tmp_path}; lab/bob/mnt/tree/a"""
    output = local(session, tmp_path).output.split()
    assert output == [str(libc.resolve()), "6", "built", "built"]
    assert re.search(r'"guesses": *[1-9]', (tmp_path / "stats").read_text())
