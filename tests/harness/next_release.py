"""Builds a server and a client as the next release might be, for test_upgrade.py.

It is today's source with the changes that docs/internals/formats.md allows: a higher version, a new member in the messages that
carry most of the traffic, and a new member in a stored row, which it sets only once the cluster version has risen.
"""
import fcntl
import os
import re
import shutil
import subprocess

from harness import BIN, ROOT

FOLDER = ROOT / "build/next-release"
NEWS = "news from the next release"
MESSAGES = {"wire/protocol/messages.h": ["Hello", "Welcome", "Ping", "Pong", "Judgement", "Changes"],
            "wire/protocol/batch.h": ["Batch", "Verdict"],
            "wire/protocol/requests.h": ["Request", "Reply"],
            "server/cluster/peers/messages.h": ["Report", "PeerCall", "PeerReply"]}


def replace_once(text, pattern, replacement):
    text, count = re.subn(pattern, replacement, text, count=1, flags=re.S | re.M)
    assert count == 1, f"the source no longer has {pattern}"
    return text


def add_member(text, struct, value):
    """The member is static, so that every instance has it without any further change to the code."""
    def extend(found):
        body = found[1]
        added = re.search(r"AHEAD_ADDED_FIELDS\(([^)]*)\)", body)
        body, earlier = (body.replace(added[0], ""), added[1] + ", ") if added else (body, "")
        return f'{body}static inline thread_local std::string news = "{value}"; AHEAD_ADDED_FIELDS({earlier}news)\n}};'
    return replace_once(text, rf"^(struct {struct} {{.*?)^}};", extend)


def changed(name, text):
    for struct in MESSAGES.get(name, ()):
        text = add_member(text, struct, "unknown to the release before")
    if name == "wire/protocol/version.h":
        text = replace_once(text, r"kNewestVersion = (\d+)", r"kNewestVersion = \1 + 1")
    if name == "server/volumes/host_control.cc":  # 0.2 answered so, and any other release must be understood if it does
        text = replace_once(text, r"VolumeTable\{\.version = own->version\}", "VolumeTable{}")
    if name == "server/store/schema.h":
        text = add_member(text, "StreamRow", "")
    if name == "server/sequencer/sequencer.cc":
        text = replace_once(text, r"void Sequencer::raise_version\([^\n]*", rf"""\g<0>
            if (const ShareRow* now = state_.find(share_key()); now && now->cluster_version() == kNewestVersion) {{
              StreamRow::news = "{NEWS}";
            }}""")
    return text


def build():
    """Returns the folder of its programs. Only what has changed since the last time is compiled again."""
    FOLDER.mkdir(parents=True, exist_ok=True)
    with open(FOLDER / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Tests on several workers ask for it.
        return build_alone()


def build_alone():
    source, wanted = FOLDER / "source", set()
    for top in "CMakeLists.txt", "cmake", "packaging", "src", "tests":
        for path in [ROOT / top, *(ROOT / top).rglob("*")]:
            if path.is_file() and path.suffix != ".xz" and path.parent.name != "__pycache__":
                copy = source / path.relative_to(ROOT)
                text = changed(str(path.relative_to(ROOT)).removeprefix("src/"), path.read_text(errors="replace"))
                wanted.add(copy)
                if not copy.exists() or copy.read_text() != text:
                    copy.parent.mkdir(parents=True, exist_ok=True)
                    copy.write_text(text)
    for path in source.rglob("*"):
        if path.is_file() and path not in wanted:
            path.unlink()
    jobs = os.environ.get("JOBS", str(len(os.sched_getaffinity(0))))
    for command in (["cmake", "-S", source, "-B", FOLDER, "-G", "Ninja", "-DOPTIMISATION=-O0",
                     f"-DCMAKE_CXX_COMPILER_LAUNCHER={shutil.which('ccache') or ''}"],
                    ["nice", "-n", "5", "ninja", "-C", FOLDER, "-j", jobs, "ahead-server", "ahead-client"]):
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert done.returncode == 0, done.stdout[-4000:]
    # The lab starts the programs that lie beside it.
    subprocess.check_call(["cp", "--update", "--remove-destination", BIN / "ahead-lab", FOLDER / "bin"])
    return FOLDER / "bin"


if __name__ == "__main__":
    build()
