"""What engineers run besides make."""
import shutil
from pathlib import Path

from measure import RTT, Times, Twin, benchmark, milliseconds

from harness import local

SAMPLES = Path(__file__).with_name("samples")


def warm_runs(lab, runs, name, create, script, reset="true", check=None, bar=1.3):
    twin, office, row = Twin(lab, "flow", create), lab.client("office", milliseconds(RTT)), Times(name, bar)
    for counted in [Times("first")] + [row] * runs:
        twin.both(reset)
        twin.time(counted, office, script, check=check)
    yield row


@benchmark
def configure(lab, options):
    """An autoconf script with 60 checks"""
    def create(folder):
        local(f"cp {SAMPLES}/configure.ac .; autoheader; autoconf", folder)

    return warm_runs(lab, options.runs, "A configure script", create, "./configure", "rm -f config.h", "cat config.h")


@benchmark
def verilator(lab, options):
    """Six simulations, verilated, compiled and run"""
    return warm_runs(lab, options.runs, "A Verilator regression", lambda folder: shutil.copytree(SAMPLES, folder, dirs_exist_ok=True),
                     f"{options.make} -f regression.mk", "rm -rf out", "cat out/*.log", bar=1.03)


CPP_MAKEFILE = """\
FOLDERS := fs wire/protocol wire/local run/state run/supervisor/batches run/supervisor/output run/supervisor/undo
out/all.a: $(patsubst src/%.cc,out/%.o,$(sort $(wildcard $(FOLDERS:%=src/%/*.cc))))
\tar rcsD $@ $^
out/%.o: src/%.cc
\tmkdir -p $(@D) && $(CXX) -std=c++20 -O2 -w -frandom-seed=$< -MMD -Isrc -c $< -o $@
"""


@benchmark
def cpp(lab, options):
    """A full build of real C++: a part of this project"""
    def create(folder):
        shutil.copytree(Path(__file__).resolve().parents[1] / "src", folder / "src")
        (folder / "Makefile").write_text(CPP_MAKEFILE)

    return warm_runs(lab, options.runs, "A C++ build", create, options.make, "rm -rf out", "cksum out/all.a", bar=1.03)


IMPORTS = """PYTHONHOME=$PWD bin/python3 -c 'if True:
    import argparse, asyncio, decimal, email.message, json, logging, os, sqlite3, unittest, xml.dom.minidom
    print(os.path.relpath(json.__file__), json.dumps(str(decimal.Decimal(2).sqrt())))'"""


def copy_python(folder):
    local("mkdir bin lib; cp -L /usr/bin/python3 bin; cp -a /usr/lib/python3.* lib", folder)


@benchmark
def python(lab, options):
    """The interpreter and its library on the share"""
    return warm_runs(lab, 5 * options.runs, "Python started from the share", copy_python, IMPORTS)


@benchmark
def serial(lab, options):
    """A script of 500 dependent steps that prints after every write"""
    script = "echo 1 >n; for i in $(seq 500); do expr $(cat n) + $i >n.new; mv n.new n; cat n | tee -a log; done"
    return warm_runs(lab, options.runs, "A serial script that prints after every write", lambda _: None, script, "rm -f log", "cat log")
