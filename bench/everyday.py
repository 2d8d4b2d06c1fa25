"""Short commands that make many calls on a part of the kernel's tree: 14,000 files, 130 MB."""
from linux import UNPACK
from measure import PATIENCE, RTT, Times, Twin, benchmark, milliseconds

from harness import local

COMMIT = "git init -q -b main; git add -Af; git -c user.name=a -c user.email=a@b -c gc.auto=0 commit -qm One"
CREATE = f"""
mkdir tree; {UNPACK} -C tree --wildcards --no-wildcards-match-slash '*/fs' '*/net' '*/kernel' '*/Documentation'
tar -C tree -cf tree.tar .; cp -a tree repo; (cd repo; {COMMIT}; git repack -adq --window=0)
(echo 'rule cp'; echo ' command = cp $in $out'
 find tree -name '*.[ch]' | sort | awk 'NR <= 3000 {{ print "build out/" int(NR / 50) "/" NR ": cp " $0 }}') >build.ninja
(echo 'create table t(a);'; seq 2000 | sed 's/.*/insert into t values(&);/'; echo 'select sum(a) from t;') >small.sql
echo 'create table t(a, b); create index i on t(b);
  with recursive c(x) as (select 1 union all select x + 1 from c limit 500000) insert into t select x, x * 7919 % 1000003 from c;
  select count(*), sum(a) from t where b > 5000;' >large.sql
"""
DIGEST = "find out -type f | sort | xargs cat | cksum"

# Name, what comes before, the command, and what must agree afterwards. `out` is removed first.
ROWS = [
    ("find", "", "find tree -type f -size +20k | wc -l", None),
    ("grep -r", "", "grep -r spin_lock_bh tree | sort | cksum", None),
    ("git grep", "", "git -C repo grep spin_lock_bh | cksum", None),
    ("tar x", "mkdir out", "tar -C out -xf tree.tar", DIGEST),
    ("cp -r", "", "cp -r tree out", DIGEST),
    ("rm -r", "cp -r tree out", "rm -r out", "ls"),
    ("git add and commit, 2,000 files", "cp -r tree/net out", f"cd out; {COMMIT}", "git -C out ls-tree HEAD"),
    ("git clone", "", "git clone -q repo out", "git -C out status --short"),
    ("ninja, 3,000 copies", "", "ninja | wc -l", DIGEST),
    ("SQLite, 2,000 transactions", "", "sqlite3 out <small.sql", "cksum out"),
    ("SQLite, 500,000 rows in an index", "", "sqlite3 out <large.sql", "cksum out"),
    ("300,000 writes of 100 bytes", "", "dd if=tree.tar of=out bs=100 count=300000 status=none", "cksum out"),
]


@benchmark
def everyday(lab, options):
    """find, grep, tar, cp, rm, git, ninja and SQLite"""
    twin = Twin(lab, "everyday", lambda folder: local(CREATE, folder, timeout=PATIENCE))
    office = lab.client("office", milliseconds(RTT))
    office.run("tar -cf - everyday | wc -c; git -C everyday/repo status --short", timeout=PATIENCE)
    for name, before, command, check in ROWS:
        row = Times(name)
        for _ in range(options.runs):
            # The office prepares its own copy, so that its cache is warm.
            Times("reset").time_share(office, f"rm -rf out; {before}", cwd=twin.name)
            local(f"rm -rf out; {before}", twin.folder)
            twin.time(row, office, command, check=check)
        yield row
