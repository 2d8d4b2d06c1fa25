"""Work that a client has never seen, from an empty cache, on a share that holds much else."""
from builds import workspace
from measure import PATIENCE, RTT, Times, Twin, benchmark, milliseconds
from programs import IMPORTS, copy_python

from harness import local
from harness.workspace import write_workspace

# One rule for each model, as CMake would write them.
NINJA = """{
    echo 'rule cc'; echo "  command = cc -O1 $(printf -- '-I%s ' lib/*) -I\\$regs -c \\$in -o \\$out"
    for model in ip/*/model/*.c; do echo "build out/$model.o: cc $model"; echo "  regs = ${model%/model/*}/regs"; done
} >build.ninja"""
COMMIT = "git init -q; git add -A; git -c gc.auto=0 -c user.name=bench -c user.email=bench@localhost commit -qm all; git gc -q"


@benchmark
def cold(lab, options):
    """From an empty cache: one core of the workspace, git status, Python's imports and ninja"""
    def prepared(script):
        def create(folder):
            write_workspace(folder, max(1, options.size // 5))
            local(script, folder, timeout=PATIENCE)
        return create

    chip, python = workspace(lab, options.size), Twin(lab, "python", copy_python)
    git, ninja = Twin(lab, "git", prepared(COMMIT)), Twin(lab, "ninja", prepared(NINJA))
    git.both("git status --short")  # a copy has other inodes than the index knows
    work = [("one core of the workspace", chip, f"{options.make} core000"),
            ("git status, a fifth of the workspace", git, "git status --short"),
            ("Python's imports", python, IMPORTS),
            ("ninja, a fifth of the workspace", ninja, f"ninja --quiet -j{options.jobs}")]
    for name, twin, script in work:
        row = Times(f"Empty cache: {name}")
        for turn in range(options.runs):
            twin.both("rm -rf out")
            office = lab.client(f"{twin.name}{turn}", milliseconds(RTT))
            twin.time(row, office, script)
            office.daemon("stop")
        yield row
