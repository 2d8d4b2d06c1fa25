"""The main job in a minute: a build on local disk, waiting, running ahead, and guessing wrong."""
import sys
import time

from builds import workspace
from main_job import time_build
from measure import CORES, RTT, Times, Twin, milliseconds

from harness import Lab, eventually, local
from harness.lab import Client
from harness.workspace import DIGEST, STIMULUS, edit

MAKE = f"make -s -j{min(CORES, 4)} 2>&1"


def say(text=""):
    print(text, flush=True)


def show(label, seconds, local_seconds):
    say(f"  {label:44}{seconds:6.2f} s {seconds / local_seconds:8.2f} x local")


def build(twin, office, label, *flags):
    row = Times(label)
    twin.both("rm -rf out")
    twin.time(row, office, MAKE, *flags, check=DIGEST)
    return label, row.share[0], row.local[0]


def build_printing(twin: Twin, office: Client, label: str, launcher: str) -> tuple[str, float, float]:
    row = Times(label)
    twin.both("rm -rf out")
    time_build(row, twin, office, launcher, min(CORES, 4), with_colleague=False)
    return label, row.share[0], row.local[0]


def guess_wrong(twin, office, build_seconds):
    twin.both("rm -rf out")
    job = office.start(MAKE, cwd=twin.name)
    eventually((twin.centre.mount / twin.name / "out").exists)
    # News of a change usually arrives within 30 ms. Holding it back makes the wrong guess certain.
    office.link("--cut")
    twin.both(edit(STIMULUS, 2027))
    say(f"  The link stalls. The colleague saves {STIMULUS}; the build runs on with its stale copy.")
    time.sleep(1.5 * build_seconds)
    office.link("--heal")
    stats = job.finish().stats
    say(f"  The link is back: {stats['wrong_guesses']:,} of {stats['guesses']:,} guesses were wrong, "
        f"and {stats['processes_rolled_back']:,} processes rolled back.")
    assert stats["processes_rolled_back"], f"nothing was guessed wrong; the job waited for {stats['waits']}"

    expected = local(MAKE, twin.folder).output
    say(f"  It printed:                             {' '.join(job.output.split()[2:4])}")
    say(f"  A local build with the new header says: {' '.join(expected.split()[2:4])}")
    assert job.output == expected, "the outputs differ"
    twin.both(DIGEST)


def main():
    say("Starting three servers, and a client 60 ms away.")
    with Lab(servers=3) as lab:
        office = lab.client("office", milliseconds(RTT))
        say("\nOne model of a chip, waiting for the server as other network file systems do:")
        label, seconds, local_seconds = build(workspace(lab, 1, "part", models=1, modules=5), office, "ahead run --wait", "--wait")
        show("local disk", local_seconds, local_seconds)
        show(label, seconds, local_seconds)

        say("\nA workspace of 200 models and 6,000 files, running ahead, with make printing its commands on a terminal:")
        twin = workspace(lab, 10)
        show(*build_printing(twin, office, "ahead shell, with an empty cache", "shell"))
        label, seconds, local_seconds = build_printing(twin, office, "ahead shell, whose screen may lag", "shell")
        show(label, seconds, local_seconds)
        show(*build_printing(twin, office, "ahead run, each line in step with the share", "run"))
        show("local disk", local_seconds, local_seconds)

        say("\nThe same build, while a colleague changes a header:")
        guess_wrong(twin, office, seconds)
    say("\nIn every build, the output and all saved files were identical to local disk's.")


if __name__ == "__main__":
    try:
        main()
    except AssertionError as why:
        sys.exit(f"The demo failed: {why}")
