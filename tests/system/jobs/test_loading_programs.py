"""How a job's programs are loaded, as they and their debuggers see it."""
import shutil
import struct
from pathlib import Path

import pytest
from harness import local
from harness.controls import job_or_waiting
from harness.rigs.outsider import python
from harness.stale import PAUSE, Stale

CRASHES = "__attribute__((noinline)) int culprit(int* p) { return *p; }\nint main() { return culprit(0); }"


@pytest.mark.parametrize(
    "mode, flags", [("711", ()), ("755", ()), ("711", ("--wait",))], ids=["unlistable", "control", "control_waiting"]
)
def test_a_tool_in_a_folder_that_cannot_be_listed_finds_its_libraries(lab, mode, flags):
    """P1, P104, P139, P89. $ORIGIN comes from /proc/self/exe."""
    admin, engineer = lab.client("admin", user="0:0"), lab.client("engineer", user="1000:1000")
    admin.plain(f"""mkdir -p tool/bin tool/lib; cd tool
        echo 'int version() {{ return 0; }}' | gcc -shared -fPIC -xc - -o lib/libtool.so
        echo 'int version(); int main() {{ return version(); }}' | gcc -xc - -Llib -ltool -Wl,-rpath,'$ORIGIN/../lib' -o bin/tool
        chmod {mode} bin""")
    engineer.plain("tool/bin/tool")
    engineer.run("tool/bin/tool", *flags)


@pytest.mark.parametrize(
    "name, change",
    [("/proc/self/exe", "touch bin/unrelated"), ("/proc/self/cwd", "touch bin/unrelated")],
    ids=["own_name", "control"],
)
def test_a_program_that_asks_its_name_is_not_rolled_back_by_a_new_file_beside_it(lab, name, change):
    """P5. To find the name by a listing would be a guess about every name in the program's folder."""
    lab.client("builder").plain("mkdir bin; cp /bin/readlink bin")
    stale = Stale(lab, f"ls bin >/dev/null; bin/readlink {name} >/dev/null; {PAUSE}; bin/readlink {name}", change=change)
    stale.office.link("--heal")
    assert stale.job.finish().stats["wrong_guesses"] == 0


@job_or_waiting
def test_a_file_with_two_names_in_a_folder_is_known_by_the_one_that_was_used(lab, flags):
    """P139, P1. A program that is installed under several names may ask which it was started by."""
    office = lab.client("office")
    office.plain("cp /bin/readlink compile; ln compile simulate")
    output = office.run(
        "for name in compile simulate; do ./$name /proc/self/exe; readlink /proc/self/fd/0 <$name; done", *flags
    ).output
    assert [Path(line).name for line in output.split()] == ["compile", "compile", "simulate", "simulate"]


@pytest.mark.parametrize("mode", ["700", "300"], ids=["listable", "unlistable"])
@pytest.mark.parametrize("script", [
    "exec 3<one 4<two 5>new; readlink /proc/self/fd/[345] /proc/$$/fd/[345]; :",
    "exec 3<one 4<two 5>new; mv one a; mv two b; mv a c; mv new d; readlink /proc/self/fd/[345]",
    "./two -c 'readlink /proc/$$/exe; exec /proc/self/exe -c \"readlink /proc/$$/exe; :\"'",
    "./two -c 'rm two; readlink /proc/$$/exe; rm one; readlink /proc/$$/exe; :'",
    "exec 3<one; rm one; readlink /proc/self/fd/3 | grep -c two || :",
], ids=["opened", "renamed", "started_again", "program_removed", "file_removed"])
def test_proc_follows_the_name_that_was_used(lab, mode, script):
    engineer = lab.client("engineer", user="1000:1000")
    lab.client("admin", user="0:0").plain("chmod 777 .")
    script = f"mkdir place; cd place; cp /bin/dash one; ln one two; chmod {mode} .; {script}"
    expected = local(script, lab.scratch).output.replace(str(lab.scratch), str(engineer.mount))
    assert engineer.run(script).output == expected


def build(client, source, options="", name="program", compiler="gcc -xc"):
    (client.mount / f"{name}.source").write_text(source)
    client.plain(f"{compiler} {name}.source {options} -o {name}")


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text() != "core\n", reason="core files go elsewhere")
@pytest.mark.parametrize(
    "place, flags", [("share", ()), ("local", ()), ("share", ("--wait",))], ids=["share", "local_disk", "control"]
)
def test_gdb_can_read_the_core_file_of_a_jobs_program(lab, place, flags):
    """P143, P1, P104, P103. gdb finds the program and its libraries by the kernel's copy of the auxiliary vector."""
    office = lab.client("office")
    build(office, CRASHES, "-g")
    program = office.mount / "program" if place == "share" else shutil.copy(office.mount / "program", lab.scratch)
    office.run(f"cd {lab.scratch}; ulimit -c unlimited; ! {program}", *flags)
    assert "in culprit" in local(f"gdb -nx -batch -ex bt {program} core* 2>&1", lab.scratch).output


BLOCKS = """#include <unistd.h>
int ends[2];
__attribute__((noinline)) void culprit(void) { pipe(ends); write(1, "ready\\n", 6); for (;;) CALL; }
int main() { culprit(); }"""


@job_or_waiting
@pytest.mark.parametrize("call, options, given", [("sleep(60)", "", "./program"), ("read(*ends, ends, 1)", "", ""),
                                                  ("pause()", "-static", "")], ids=["trapped", "patched", "static"])
def test_gdb_can_show_where_a_jobs_running_program_is(lab, flags, call, options, given):
    """P1, P104, P30, P139. As with `gdb -p` on a stuck simulation in the same shell."""
    office = lab.client("office")
    build(office, BLOCKS, f"-g '-DCALL={call}' {options}")
    script = (
        "coproc ./program; read -u ${COPROC[0]}; pid=$(pgrep -x -P $COPROC_PID program || echo $COPROC_PID); gdb -nx -batch"
        f" -ex bt {given} -p $pid 2>&1 || true; kill $pid"
    )
    output = office.run(script, *flags, timeout=240).output
    assert "culprit ()" in output and "in main ()" in output, output


ASKS_THE_KERNEL = r"""#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char** words, char** rest) {
  char vector[4096];
  unsigned long field[53], heap = (unsigned long)sbrk(0);
  while (*rest++) {}
  FILE* stat = fopen("/proc/self/stat", "r");
  fscanf(stat, "%*s %*s %*s");
  for (int i = 4; i < 53; i++) fscanf(stat, "%lu", &field[i]);
  printf("%d %d %d %d %d\n", !memcmp(vector, rest, fread(vector, 1, sizeof vector, fopen("/proc/self/auxv", "r"))),
         field[26] <= (unsigned long)main && (unsigned long)main < field[27], field[28] == (unsigned long)(words - 1),
         field[47] == heap, field[48] == (unsigned long)*words && field[49] - field[48] == sizeof "./program a ");
}"""


@pytest.mark.parametrize("options", ["-pie", "-no-pie"])
def test_proc_describes_the_program_and_not_the_runtime(lab, options):
    office = lab.client("office")
    build(office, ASKS_THE_KERNEL, options)
    assert office.run("./program a ''").output == office.plain("./program a ''").output == "1 1 1 1 1\n"


FINDS_ITSELF = r"""#include <stdio.h>
#include <string.h>
int main() {
  FILE* maps = fopen("/proc/self/maps", "r");
  char line[4400];
  for (unsigned long from, to; fgets(line, sizeof line, maps);)
    if (sscanf(line, "%lx-%lx", &from, &to) == 2 && from <= (unsigned long)main && (unsigned long)main < to)
      fputs(strchr(line, '/'), stdout);
}"""


@pytest.mark.parametrize("language, flags", [("c", ()), ("rust", ()), ("c", ("--wait",))], ids=["c", "rust", "control"])
def test_a_program_of_the_share_finds_its_own_file_in_its_maps(lab, language, flags):
    """P1, P104, P139. Tools find their installation that way, and Rust its symbols for a backtrace."""
    office = lab.client("office")
    if language == "c":
        build(office, FINDS_ITSELF)
        assert office.run("./program", *flags).output == f"{office.mount}/program\n"
    else:
        if not shutil.which("rustc"):
            pytest.skip("no rustc")
        build(office, 'fn main() { panic!("stop") }', "--crate-name program -g", compiler="rustc")
        assert "program::main" in office.run("RUST_BACKTRACE=1 ./program", *flags, status=101).errors


@pytest.mark.parametrize("flags", [(), ("--chaos", "10")], ids=["calm", "chaos"])
def test_maps_describes_files_of_the_share_as_the_mount_does(lab, flags):
    office = lab.client("office", "2ms")
    for name, page in ("small.so", 4096), ("aligned.so", 1 << 21):
        build(office, "char zeros[99999]; int one = 1; int f() {}", f"-shared -fPIC -Wl,-z,max-page-size={page}", name=name)
    office.plain("head -c 3M /dev/urandom >large; echo a >$'new\\nline'; echo b >shared; ln shared other")
    script = python(r"""import _ctypes, mmap, os, subprocess
def show(text):
    for fields in (line.split(None, 5) for line in text.splitlines() if os.getcwd() in line and "---p" not in line):
        (start, end), status = fields[0].split("-"), os.stat(fields[5].replace("\\012", "\n"))
        assert fields[3:5] == [f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}", str(status.st_ino)], fields
        yield fields[5], fields[2], int(end, 16) - int(start, 16), fields[1]
libraries = [_ctypes.dlopen(name) for name in ("./small.so", "./aligned.so")]
kept = [mmap.mmap(os.open(name, 0), 0, kind, mmap.PROT_READ, offset=offset)
        for name, kind, offset in [("large", 2, 8192), ("new\nline", 2, 0), ("other", 2, 0), ("shared", 1, 0)]]
print(*sorted(show(open("/proc/self/maps").read())), sep="\n")
print(sorted({one[0] for one in show(open("/proc/self/smaps").read())}))
_ctypes.dlclose(libraries[1]), _ctypes.dlopen("libstdc++.so.6")
print(*sorted(show(subprocess.check_output(["cat", f"/proc/{os.getpid()}/maps"], text=True))), sep="\n")""")
    expected = office.plain(script).output
    assert "aligned.so" in expected and office.run(script, *flags, timeout=100).output == expected


def test_a_local_program_that_was_started_with_a_held_change_finds_its_file_in_its_maps(lab):
    (lab.scratch / "finds.c").write_text(FINDS_ITSELF)
    local("cc -o finds finds.c", lab.scratch)
    stale = Stale(lab, f"{PAUSE}; read v <header; cd {lab.scratch}; chmod 750 finds; ./finds", change=":")
    stale.office.link("--heal")
    assert stale.job.finish().output == f"{lab.scratch}/finds\n"


@pytest.mark.parametrize("how", ["static_libasan", "static_liblsan", "stripped", "only_linked", "preloaded", "control"])
def test_a_sanitized_program_that_does_not_leak_passes(lab, how):
    """P143. A leak checker traces its own process as that exits, so it must run on the plain mount, however it is linked."""
    office = lab.client("office")
    # Linked statically, GCC 12's LeakSanitizer does not start anywhere unless some library has this function.
    build(office, "void cfree() {}", "-shared -w", name="cfree.so")
    build(
        office,
        "int main() {}",
        {
            "static_libasan": "-fsanitize=address -static-libasan",
            "static_liblsan": "-fsanitize=leak -static-liblsan -Wl,--no-as-needed,./cfree.so",
            "stripped": "-fsanitize=address -static-libasan -s",
            "only_linked": "-Wl,--no-as-needed -llsan",
            "preloaded": "",
            "control": "-fsanitize=address",
        }[how],
    )
    script = (
        "unset ASAN_OPTIONS LSAN_OPTIONS; "
        + "LD_PRELOAD=$(gcc -print-file-name=libasan.so) " * (how == "preloaded")
        + "./program"
    )
    office.plain(script)
    office.run(script)


@job_or_waiting
def test_the_heap_of_a_program_at_a_fixed_address_follows_its_data(lab, flags):
    """P1, P103, P104. Linux puts it in the lowest 2 GiB. Old C code that calls a function without its prototype, or keeps a
    pointer in an int, relies on that."""
    office = lab.client("office")
    build(office, '#include <stdlib.h>\nint main() { int kept = (long)calloc(1, 9); return *(char*)(long)kept; }', "-no-pie")
    office.plain("./program")
    office.run("./program", *flags)


def move_program_headers_to_the_end(path, unused):
    """As BOLT does: a new segment at the end of the file holds the table."""
    image = bytearray(path.read_bytes())
    (start,), (count,) = struct.unpack_from("Q", image, 32), struct.unpack_from("H", image, 56)
    headers = [list(struct.unpack_from("IIQQQQQQ", image, start + 56 * i)) for i in range(count)]
    headers, count = headers + [[0] * 8] * unused, count + unused
    loads = [header for header in headers if header[0] == 1]
    offset = -(-max(len(image), loads[-1][3] + loads[-1][6] - loads[0][3]) // 4096) * 4096
    place = [4, offset, loads[0][3] + offset, loads[0][3] + offset, 56 * (count + 1), 56 * (count + 1)]
    headers.insert(headers.index(loads[-1]) + 1, [1, *place, 4096])
    headers = [[6, *place, 8] if header[0] == 6 else header for header in headers]
    struct.pack_into("Q", image, 32, offset), struct.pack_into("H", image, 56, count + 1)
    path.write_bytes(image.ljust(offset, b"\0") + b"".join(struct.pack("IIQQQQQQ", *header) for header in headers))


@job_or_waiting
@pytest.mark.parametrize("unused", [0, 55])
def test_a_program_whose_headers_have_been_moved_runs(lab, flags, unused):
    """P103, P1, P104. The runtime loads it, or leaves it to the kernel if the table is very long."""
    office = lab.client("office")
    build(office, '#include <stdio.h>\nint main() { puts("runs"); }')
    move_program_headers_to_the_end(office.mount / "program", unused)
    assert office.plain("./program").output == "runs\n"
    assert office.run("./program", *flags).output == "runs\n"
