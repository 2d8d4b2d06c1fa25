"""What one process of a job is shown of another in /proc."""
import pytest
from harness import local
from harness.rigs.outsider import python
from harness.stale import NEW, OLD, PAUSE, Stale

# The parent hears from the child through /proc alone.
WATCHER = """import ctypes, os, time
print("ready"), input()
child = os.fork()
if not child:
    value = open("header").read().strip()
    {deed}
    ctypes.CDLL(None).prctl(15, b"done " + value.encode()[:5]), time.sleep(600)
while not open(f"/proc/{{child}}/comm").read().startswith("done"):
    time.sleep(0.01)
print({look}), os.kill(child, 9)"""
LOOKS = {
    "name": ("pass", 'open(f"/proc/{child}/stat").read().split("(")[1][5:10] + "-value"'),
    "descriptor": ('os.dup2(os.open("{scratch}/" + value, os.O_RDONLY), 9)', 'os.readlink(f"/proc/{child}/fd/9")'),
    "content": ('os.dup2(os.open("{scratch}/" + value, os.O_RDONLY), 9)', 'open(f"/proc/{child}/fd/9").read().strip()'),
    "working folder": ('os.chdir("{scratch}/d." + value)', 'os.readlink(f"/proc/{child}/cwd")'),
}


@pytest.mark.parametrize("what", LOOKS)
def test_one_who_has_seen_a_wrong_guess_in_proc_goes_back_with_it(lab, what):
    local(f"for v in {OLD} {NEW}; do echo $v >$v; mkdir d.$v; done", lab.scratch)
    deed, look = LOOKS[what]
    stale = Stale(lab, "exec " + python(WATCHER.format(deed=deed.format(scratch=lab.scratch), look=look)))
    assert stale.heal().output.endswith(NEW + "\n")


SCRIPTS = {
    "working folder": "mkdir -p a/b; cd a/b; echo text >file; readlink /proc/$$/cwd; "
                      "(cd /; cat /proc/$$/cwd/file; ls /proc/$$/cwd)",
    "open file": "echo text >file; exec 7<file 8<.; "
                 "(exec 7<&- 8<&-; readlink /proc/$$/fd/7; cat /proc/$$/fd/7 /proc/$$/fd/8/file); :",
    "removed file": "echo text >file; exec 7<file; rm file; (exec 7<&-; cat /proc/$$/fd/7); :",
    "descriptors": "exec 7</dev/null; ls /proc/$$/fd /proc/self/fd >list; grep -v proc list",
    "descriptors in fdinfo": "exec 7</dev/null; ls /proc/$$/fdinfo /proc/self/fdinfo >list; grep -v proc list",
    # Without a trap for it, bash catches SIGINT only once it has begun to wait for ps.
    "signals": ": >guess; trap '' TERM; trap : USR1 INT; nohup grep SigIgn /proc/self/status; ps -o ignored,caught $$; "
               ": >guess; env --ignore-signal=QUIT cut -d' ' -f33,34 /proc/self/stat",
    "limits": "ulimit -n 90; ulimit -c 7; ulimit -v 9000000; grep -E 'open files|core|address' /proc/$$/limits; "
              "prlimit -p $$ -n -c -v; prlimit -p $$ --core=1024:1024; ulimit -c",
    "long path": "d=$LOCAL/$(printf %0200d 0); mkdir -p $d; cp /bin/dash $d; "
                 "$d/dash -c 'readlink /proc/$$/exe; cmp /proc/$$/exe /bin/dash; :'",
    "moved program": "$LOCAL/shell -c 'mv $LOCAL/shell $LOCAL/moved; readlink /proc/$$/exe; cmp /proc/$$/exe /bin/dash; "
                     "rm $LOCAL/moved; readlink /proc/$$/exe; :'",
    "a process that keeps starting programs": "exec 7>held; echo 'exec sh again' >again; sh again & " + python("""import os, sys
links = [f"/proc/{sys.argv[1]}/{name}" for name in ("cwd", "fd/7")]
print(sorted({os.readlink(link) for link in links * 1500}))""") + " $!; kill $!",
    "a first thread that has ended": "exec 7>held; rm -f told; " + python("""import ctypes, threading, time
def go_on():
    time.sleep(0.2), open("told", "w").close(), time.sleep(60)
threading.Thread(target=go_on).start(), ctypes.CDLL(None).pthread_exit(0)""") + """ &
        until [ -e told ]; do sleep 0.1; done
        for try in {1..100}; do readlink /proc/$!/task/*/fd/7 >found || :; [ -s found ] && break; sleep 0.1; done
        sort -u found; kill $!""",
    "fexecve": python('import os; os.execve(os.open("/bin/dash", 0), ["sh", "-c", "readlink /proc/$$/exe; :"], {})'),
    "zombie": python("""import os, resource
child = os.fork() or (resource.setrlimit(resource.RLIMIT_CORE, (5, 5)), os._exit(0))
os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
for name in "limits", "statm", "maps", "cmdline", f"task/{child}/comm": print(open(f"/proc/{child}/{name}").read())
print(os.listdir(f"/proc/{child}/task") == [str(child)], resource.prlimit(child, resource.RLIMIT_CORE))"""),
    "reused name of a working folder": "mkdir -p r; cd r; rmdir ../r; mkdir $OLDPWD/r; readlink /proc/self/cwd",
}


@pytest.mark.parametrize("flags", [(), ("--chaos", "20")], ids=["calm", "chaos"])
@pytest.mark.parametrize("what", SCRIPTS)
def test_proc_shows_a_process_of_the_job_as_linux_does(lab, what, flags):
    client, prefix = lab.client("client", "5ms"), f"export LOCAL={lab.scratch}; "
    local("cp /bin/dash shell", lab.scratch)
    expected = client.plain(prefix + SCRIPTS[what]).output
    local("cp /bin/dash shell", lab.scratch)
    assert expected and client.run(prefix + SCRIPTS[what], *flags, timeout=60).output == expected


def test_a_process_never_seems_to_have_the_name_of_the_runtime_or_of_a_checkpoint(lab):
    (lab.scratch / "again").write_text(': >file; [ $1 = 150 ] || exec sh $0 $(($1 + 1))')
    script = python(f"""import os
child, names = os.spawnlp(os.P_NOWAIT, "sh", "sh", "{lab.scratch}/again", "0"), set()
while not os.waitpid(child, os.WNOHANG)[0]: names.add(open(f"/proc/{{child}}/comm").read().strip())
print(*names - {{open("/proc/self/comm").read().strip()}})""")
    assert lab.client("client", "2ms").run(script, "--chaos", "10", timeout=100).output == "sh\n"


@pytest.mark.parametrize("reads_first", [False, True])
@pytest.mark.parametrize("name, text", [("oom_score_adj", "600"), ("comm", "renamed")])
def test_a_file_of_proc_that_is_open_across_a_rollback_can_be_written(lab, name, text, reads_first):
    stale = Stale(lab, "exec " + python(f"""import os
file = os.open("/proc/self/{name}", os.O_RDWR)
print("ready"), input(), open("header").read(), {reads_first} and os.pread(file, 99, 0)
os.write(file, b"{text}"), print(open("/proc/self/{name}").read().strip())"""))
    assert stale.heal().output == text + "\n"


def test_a_static_program_that_has_moved_finds_itself(lab):
    """Its code has system calls in it, so the runtime maps a patched copy."""
    (lab.scratch / "move.c").write_text("""int main(int count, char** words) {
        char name[999]; rename(words[0], words[1]); write(1, name, readlink("/proc/self/exe", name, sizeof name)); }""")
    local("cc -w -static -o first move.c", lab.scratch)
    assert lab.client("client").run(f"{lab.scratch}/first {lab.scratch}/second").output == f"{lab.scratch}/second"


def test_a_program_that_was_started_with_a_held_change_finds_itself_once_it_has_moved(lab):
    local("cp /bin/dash shell", lab.scratch)
    stale = Stale(lab, f"""{PAUSE}; read v <header; cd {lab.scratch}; chmod 750 shell
        ./shell -c 'mv shell moved; readlink /proc/$$/exe; :'""", change=":")
    stale.office.link("--heal")
    assert stale.job.finish().output == f"{lab.scratch}/moved\n"


@pytest.mark.parametrize("how", ["job", "mount"])
def test_fdinfo_tells_how_far_a_file_has_been_read(lab, how):
    client = lab.client("client")
    script = python("""import os
open("file", "w").write("some text"), os.read(file := os.open("file", os.O_RDONLY), 4)
print(open(f"/proc/self/fdinfo/{file}").readline().split()[1])""")
    assert (client.run if how == "job" else client.plain)(script).output == "4\n"


@pytest.mark.parametrize("asker", ["itself", "its child"])
@pytest.mark.parametrize("how", ["job", "mount"])
def test_fdinfo_agrees_with_the_calls_for_every_kind_of_descriptor(lab, how, asker):
    client = lab.client("client", "20ms")
    script = python(f"""import fcntl, os, subprocess
def text(fd):
    path = f"/proc/{{os.getpid()}}/fdinfo/{{fd}}"
    return open(path).read() if {asker == "itself"} else subprocess.check_output(["cat", path], text=True)
fds = [*os.pipe2(os.O_NONBLOCK), 1]
for folder in ".", os.environ["TMPDIR"] if {how == "job"} else ".", "{lab.scratch}":
    fds += [os.open(f"{{folder}}/fdinfo{{os.getpid()}}-{{len(fds) + n}}", os.O_CREAT | flags)
            for n, flags in enumerate([os.O_RDWR, os.O_WRONLY | os.O_APPEND])]
for fd in fds:
    if fd != fds[0]: os.write(fd, b"x" * fd)
    told = dict(line.split(":", 1) for line in text(fd).splitlines())
    assert int(told["pos"]) == (0 if fd in fds[:2] else fd), (fd, told)
    assert int(told["flags"], 8) == fcntl.fcntl(fd, fcntl.F_GETFL) | os.O_CLOEXEC * (not os.get_inheritable(fd)), (fd, told)
    assert int(told["ino"]) == os.fstat(fd).st_ino, (fd, told)
    if fd == fds[3]:
        assert any(line.split()[0] == told["mnt_id"].strip() and "fuse" in line for line in open("/proc/self/mountinfo"))""")
    (client.run if how == "job" else client.plain)(f"exec >{lab.scratch}/out; {script}")
