"""Debian's Linux 6.1 source: 80,000 files, 1.3 GB."""
from measure import PATIENCE, RTT, Times, Twin, benchmark, milliseconds

from harness import local

UNPACK = "tar -xf /usr/src/linux-source-6.1.tar.xz -I 'xz -T0' --strip-components=1"
REPRODUCIBLY = "KBUILD_BUILD_TIMESTAMP=2024-01-01 KBUILD_BUILD_VERSION=1 KBUILD_BUILD_USER=u KBUILD_BUILD_HOST=h"

# Debian's .gitignore ignores everything. The branch `edited` differs in every 40th C file.
COMMIT = """
git init -q -b main; git config user.name bench; git config user.email bench@localhost
git config gc.auto 0; git config core.compression 1
git add -Af; git commit -qm Linux; git checkout -qb edited
git ls-files '*.c' | awk 'NR % 40 == 0' | xargs sed -i '$a /* edited */'
git commit -qam Edits; git checkout -q main; git repack -adq --window=0
"""


@benchmark
def linux(lab, options):
    """The kernel with tinyconfig: full, one header changed, no-op"""
    twin = Twin(lab, "linux", lambda folder: local(f"{UNPACK}; make -s tinyconfig", folder, timeout=PATIENCE))
    office = lab.client("office", milliseconds(RTT))
    make, check = f"{REPRODUCIBLY} {options.make} vmlinux", "sha256sum vmlinux"
    first = Times("Linux: full, empty cache")
    twin.time(first, office, make, check=check)
    yield first
    full, header, no_op = rows = [Times(f"Linux: {kind}", 1.2) for kind in ("full", "one header changed", "no-op")]
    for turn in range(options.runs):
        twin.both("make -s clean")
        twin.time(full, office, make, check=check)
        twin.both(f"sed -i '1a /* edit {turn} */' include/linux/pipe_fs_i.h")
        twin.time(header, office, make, check=check)
        twin.time(no_op, office, make, check=check)
    yield from rows


@benchmark
def git(lab, options):
    """git status and git checkout in the kernel's tree"""
    twin = Twin(lab, "linux", lambda folder: local(UNPACK + COMMIT, folder, timeout=PATIENCE))
    office = lab.client("office", milliseconds(RTT))
    # A copy has other inodes than the index knows, so the first status reads every file.
    twin.time(Times("first"), office, "git status --short; git checkout -q edited; git checkout -q main")
    status, checkout = rows = [Times("git status", 1.3), Times("git checkout, 800 files", 1.3)]
    for turn in range(options.runs):
        twin.both(f"echo {turn} >>README; touch untracked{turn}")
        twin.time(status, office, "git status --short --ignored")
        twin.time(checkout, office, f"git checkout -q {('edited', 'main')[turn % 2]}",
                  check="git diff --name-only main edited | xargs cat | sha256sum")
    yield from rows
