"""Programs that lock files and map them for writing."""
from measure import benchmark
from programs import warm_runs

from harness import PYTHON, local


def inserts(count):
    return f"seq -f 'insert into t values (%g, randomblob(200));' {count}"


def in_turn(lab, options, name, script, create=lambda _: None, reset="rm -rf db*"):
    return warm_runs(lab, options.runs, name, create, script, reset)


@benchmark
def wal(lab, options):
    """2,000 transactions in SQLite's WAL mode"""
    script = f"(echo 'pragma journal_mode = wal; create table t(a, b);'; {inserts(2000)}; echo 'select sum(a) from t;') | sqlite3 db"
    return in_turn(lab, options, "SQLite in WAL mode", script)


@benchmark
def writers(lab, options):
    """Three loops of sqlite3 that insert into one database"""
    script = """sqlite3 db 'create table t(a)'
        for _ in 1 2 3; do for n in $(seq 20); do sqlite3 -cmd '.timeout 100000' db "insert into t values ($n)"; done & done
        wait; sqlite3 db 'select sum(a) from t'"""
    return in_turn(lab, options, "Three SQLite writers", script)


@benchmark
def gdbm(lab, options):
    """20,000 keys, from Perl"""
    script = """perl -MGDBM_File -e 'tie %h, "GDBM_File", "db", &GDBM_WRCREAT, 0644 or die; $h{$_} = "x" x 100 for 1 .. 20000; print 0 + keys %h'"""
    return in_turn(lab, options, "gdbm", script)


@benchmark
def pool(lab, options):
    """Four Python workers that read 2,000 files"""
    script = f"""{PYTHON} -c 'import multiprocessing
def read(n): return int(open(str(n)).read())
print(sum(multiprocessing.Pool(4).map(read, range(1, 2001))))'"""
    return in_turn(lab, options, "A pool of Python workers", script, lambda folder: local("for n in $(seq 2000); do echo $n >$n; done", folder))
