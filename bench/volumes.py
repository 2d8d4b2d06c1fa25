"""One job in two volumes, and the firm's load over several groups. Each makes a lab of its own."""
import time

from builds import workspace
from measure import RTT, Figure, Times, benchmark, milliseconds
from scale import Load, await_free_ports

from harness import Lab
from harness.workspace import DIGEST

# GCC finds its own parts relative to where it is.
COPY_COMPILER = """mkdir -p bin lib; cp -L /usr/bin/gcc bin/cc; cp -L /usr/bin/as /usr/bin/ar bin
version=$(cc -dumpmachine)/$(cc -dumpversion); mkdir -p lib/gcc/$version; cp -aL /usr/lib/gcc/$version/. lib/gcc/$version"""


@benchmark
def two_volumes(lab, options):
    """Writes that alternate between two groups, and a build whose compiler is in another group's volume"""
    with Lab(6, groups=2) as both:
        both.volume("create", "far", group=2)
        office = both.client("office", milliseconds(RTT))
        office.plain("mkdir near other")
        for writes in 40, 1000:
            for second, name in ("other", "in one volume"), ("far", "between two groups"):
                script = f"for i in $(seq {writes // 2}); do echo $i >>near/log; echo $i >>{second}/log; done"
                office.run(script)
                began = time.monotonic()
                office.run(script)
                trips = (time.monotonic() - began) / RTT
                yield Figure(f"{writes} writes that alternate {name}", trips, "round trips",
                             *(("under 8", trips < 8) if writes == 40 else ("", True)))

        twin = workspace(both, options.size)
        rows = {"near": Times("Full build, compiler in the same volume", 1.15),
                "far": Times("Full build, compiler in another group's volume", 1.15)}
        for place in rows:
            office.run(COPY_COMPILER, cwd=place)
        for turn in range(options.runs + 1):
            for place, row in rows.items():
                twin.both("rm -rf out")
                make = f"case $PWD in {office.mount}/*) PATH={office.mount}/{place}/bin:$PATH;; esac; {options.make}"
                twin.time(row if turn else Times("Warming the cache"), office, make, check=DIGEST)
        yield from rows.values()


@benchmark
def groups(lab, options):
    """The firm's load over one group and two, with three volumes on each and a third of clients in two"""
    for count in 1, 2:
        await_free_ports()
        with Lab(3 * count, groups=count) as fresh:
            paths = [f"volume{number}" for number in range(3 * count)]
            for number, path in enumerate(paths):
                fresh.volume("create", path, group=number % count + 1)
            load = Load(fresh, options, 20, *(f"--volume={path}" for path in paths))
            yield from load.rows(f"{len(paths)} volumes on {3 * count} servers")
