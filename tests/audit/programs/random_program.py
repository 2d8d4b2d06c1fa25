"""random_program.py NAME TURNS: a family of processes and threads, of which one acts at a time and prints all that it sees.

Each turn reads a header, which is a guess, and then throws dice that are seeded by the clock. So no two executions of a
turn do the same, and whatever an undone one leaves behind shows. With REPLAY, the dice fall as they did in that output.
"""
import _socket
import _thread
import errno
import os
import select
import signal
import sys
import time
import zlib
from random import Random

sys.path.insert(0, os.path.dirname(__file__))
from file_operations import OPERATIONS, FOLDER, ROOTS, SLOTS, pair  # noqa: E402
import call_operations  # noqa: E402
import shared_operations  # noqa: E402
import view_operations  # noqa: E402, F401
from process_operations import POLLER, QUEUES, SIGNALS  # noqa: E402

HEADERS, CHOSEN, SCRATCH = os.environ["HEADERS"], os.environ["CHOSEN"].split(), os.environ["SCRATCH"]
GO, DONE = signal.SIGRTMIN, signal.SIGRTMIN + 1
CHANCES = {"window": 1, "connection": 1, "database": 0.15, "plain": 0.3}  # other methods start children, and get rarer with depth
SEEDS = {}
if "REPLAY" in os.environ:
    with open(os.environ["REPLAY"]) as replay:
        SEEDS = {words[0]: words[2] for words in map(str.split, replay) if words[1:2] == ["throws"]}
SHELL = """read -r _ <$HEADERS/$3; seed=${2:-${EPOCHREALTIME/./}}; echo "$1 throws $seed"; token=tok-$seed-0-000-000-$seed.
           { %s; } 2>/dev/null; exit $((seed %% 100))"""
SCRIPTS = ['echo $token >>"$4"', 'echo $token | cat - $HEADERS/1 >"$4"', 'mkdir "$4" && echo $token >"$4/a"', 'cp -T "$4" "$5"',
           'mv -T "$4" "$5"', 'cksum <"$4"', 'echo $token >&100', 'head -c 9 <&101 | cksum', 'rm -r "$4"',
           'umask; ulimit -q; nice; trap -p; for n in 120 121 122; do test -e /dev/fd/$n; echo $?; done',
           'exec sh -c "cat $HEADERS/2; echo $token >>$4"', 'sleep 99 & kill -9 $!; wait $!; echo $?',
           'cat $HEADERS/3 $HEADERS/4 | (read -r x; echo $token$x; cat) | tee "$4"', 'a=$(cat $HEADERS/7); echo $a >&100; b=$(cat $HEADERS/8 $HEADERS/9); echo $a $b $(echo $(cat $HEADERS/10)) >>"$4"',
           'echo $token >&101; for n in 11 12 13; do (read -r x <$HEADERS/$n; echo $x >&101; exit $x); echo $?; done',
           'cat $HEADERS/5 - $HEADERS/6 <&102 | cksum']


def socket_pair(kind=_socket.SOCK_STREAM):
    return [end.detach() for end in _socket.socketpair(_socket.AF_UNIX, kind)]


class Bell:
    """One rings and another waits, through one kind of channel."""

    def __init__(self, kind, name, number):
        self.kind, self.number, self.name = kind, number, f"{SCRATCH}/{name}-{number}"
        if kind == "fifo":
            os.mkfifo(self.name)
        makers = {"pipe": os.pipe, "stream": socket_pair,
                  "eventfd": lambda: [os.eventfd(0)], "fifo": lambda: [os.open(self.name, os.O_RDWR)]}
        self.ends = makers.get(kind, list)()
        self.lock = _thread.allocate_lock()
        self.lock.acquire()

    def ring(self, pid, value):
        match self.kind:
            case "lock":
                self.value = value
                self.lock.release()
            case "signal":
                os.kill(pid, self.number if value == 1 else signal.SIGUSR2)
            case "name":
                os.mkdir(f"{self.name}-{value}")
            case _:
                os.write(self.ends[-1], value.to_bytes(8, "little"))

    def wait(self):
        match self.kind:
            case "lock":
                self.lock.acquire()
                return self.value
            case "signal":
                return 1 if signal.sigwait([self.number, signal.SIGUSR2]) == self.number else 2
            case "name":
                while not (found := [value for value in (1, 2) if os.path.exists(f"{self.name}-{value}")]):
                    time.sleep(0.002)
                os.rmdir(f"{self.name}-{found[0]}")
                return found[0]
        return int.from_bytes(os.read(self.ends[0], 8), "little")


def in_thread(call):
    """Returns what waits for it."""
    (done := _thread.allocate_lock()).acquire()
    _thread.start_new_thread(lambda: (call(), done.release()), ())
    return done.acquire


class RandomProgram:
    def __init__(self, name):
        self.name, self.count, self.memory, self.helpers = name, 0, 0, []

    def say(self, what, seen):
        seen = repr(seen)
        self.memory = zlib.crc32(seen.encode(), self.memory)
        os.write(1, f"{self.name} {what} {self.memory:08x} {seen[:110]}\n".encode())

    def next_name(self):
        self.count += 1
        return f"{self.name}.{self.count}"

    @staticmethod
    def glance(name):
        with open(f"{HEADERS}/{zlib.crc32(name.encode()) % 64}") as header:
            return header.read()

    def turn(self):
        self.glance(name := self.next_name())
        seed = SEEDS[name] if SEEDS else time.time_ns() // 1000
        os.write(1, f"{name} throws {seed}\n".encode())
        dice, token = Random(int(seed)), f"tok-{seed}-0-000-000-{seed}."
        for kind in dice.choices(CHOSEN, k=dice.choice([1, 3, 9])):
            if kind in OPERATIONS or dice.random() < CHANCES.get(kind, 0.5 ** self.name.count(".")):
                try:
                    self.say(kind, OPERATIONS[kind](dice, token) if kind in OPERATIONS else getattr(self, kind)(dice, token))
                except OSError as error:
                    self.say(kind, errno.errorcode[error.errno])

    def run(self, turns):
        for _ in range(turns):
            self.turn()
        if "settings" in CHOSEN:
            self.say("state", OPERATIONS["state"]())
        for ask, join in self.helpers:
            ask(2)
            self.say("dismissed", join())
        return self.memory % 100

    def fork(self, dice, _):
        child, turns = RandomProgram(self.next_name()), dice.choice([1, 2])
        return os.waitpid(os.fork() or os._exit(child.run(turns)), 0)[1]

    def execute(self, dice, _):
        command = [sys.executable, "-ISB", __file__, self.next_name(), "1"]
        pid = os.posix_spawn(command[0], command, os.environ) if dice.random() < 0.5 else os.fork() or os.execv(command[0], command)
        return os.waitpid(pid, 0)[1]

    def shell(self, dice, token):
        name = self.next_name()
        command = ["bash", "-c", SHELL % dice.choice(SCRIPTS), "-", name, SEEDS.get(name, ""), str(dice.randrange(64)),
                   *pair(dice, token)]
        return os.waitpid(os.posix_spawn("/bin/bash", command, os.environ), 0)[1]

    def plain(self, dice, token):
        """A program that leaves the job uses the family's open files, whose offsets and locks are the kernel's from then on."""
        command = ["setpriv", sys.executable, "-ISB", f"{os.path.dirname(__file__)}/plain_program.py", str(dice.random()), token]
        return os.waitpid(os.posix_spawnp(command[0], command, os.environ), 0)[1]

    def thread(self, *_):
        child = RandomProgram(self.next_name())
        return in_thread(lambda: child.run(1))()

    def crowd(self, dice, token):
        """Several threads and processes at once, each with files of its own, and all with one pipe and one log."""
        root, results, (source, sink) = dice.choice(ROOTS), {}, os.pipe()

        def work(member):
            own, memory = f"{root}/{token}{member}", 0
            for step in range(6):
                with open(f"{HEADERS}/{(zlib.crc32(own[-9:].encode()) + step) % 64}") as header, open(own, "a+") as file:
                    file.write(header.read() + token)
                    file.seek(0)
                    memory = zlib.crc32(f"{file.read()} {os.stat(own).st_size}".encode(), memory)
                with open(f"{root}/{token}log", "a") as log:
                    log.write(f"{member}{step} ")
                os.write(sink, bytes([member]))
            os.unlink(own)
            results[member] = memory
            return memory % 100

        children = [os.fork() or os._exit(work(member)) for member in range(dice.randrange(3))]
        for join in [in_thread(lambda member=member: work(member)) for member in range(3, dice.randrange(3, 8))]:
            join()
        statuses = [os.waitpid(child, 0)[1] for child in children]
        os.close(sink)
        with open(source, "rb") as pipe, open(f"{root}/{token}log", "a+") as log:
            os.unlink(log.name)
            log.seek(0)
            return "".join(sorted(log.read().split())), statuses, sorted(results.items()), sorted(pipe.read())

    def window(self, dice, token):
        """Maps a file shared, and takes a turn meanwhile."""
        return shared_operations.through_window(dice, token, self.turn)

    def database(self, dice, token):
        return shared_operations.in_database(dice, token, self.next_name(), self.glance)

    def pool(self, dice, token):
        return shared_operations.in_pool(dice, token, self.next_name(), self.glance)

    def guess(self):
        return self.glance(self.next_name())

    def connection(self, dice, token):
        return call_operations.over_tcp(dice, token, self.guess)

    def messages(self, dice, token):
        return call_operations.over_a_queue(dice, token, self.guess)

    def victim(self, dice, _):
        pid, how = os.fork() or os._exit(time.sleep(999) or 0), dice.choice([signal.SIGTERM, signal.SIGKILL])
        if dice.random() < 0.3:
            os.kill(pid, signal.SIGSTOP)
            self.say("stopped", os.waitpid(pid, os.WUNTRACED)[1])
            os.kill(pid, signal.SIGCONT)
        self.turn() if dice.random() < 0.3 else None
        os.kill(pid, how)
        return os.waitpid(pid, 0)[1]

    def helper(self, dice, _):
        """A process or thread that stays, and takes a turn whenever it is rung."""
        if len(self.helpers) < 2:
            self.helpers.append(self._hire(dice.choice(os.environ["BELLS"].split())))
        return dice.choice(self.helpers)[0](1)

    def _hire(self, kind):
        child, me = RandomProgram(self.next_name()), os.getpid()
        go, done = Bell(kind, child.name, GO), Bell(kind, child.name, DONE)

        def serve():
            while go.wait() == 1:
                child.turn()
                done.ring(me, 1)
            status = child.run(0)
            done.ring(me, 1)
            return status

        pid = None if kind == "lock" else os.fork() or os._exit(serve())
        return lambda value: (go.ring(pid, value), done.wait()), (lambda: os.waitpid(pid, 0)[1]) if pid else in_thread(serve)


def found_the_family():
    os.environ["FIRST"] = str(os.getpid())
    signal.pthread_sigmask(signal.SIG_BLOCK, [*SIGNALS, GO, DONE, signal.SIGUSR2])
    for folder in (*ROOTS, SCRATCH):
        os.makedirs(folder, exist_ok=True)
    os.mkfifo(f"{SCRATCH}/fifo")
    makers = {"pipe": os.pipe, "stream": socket_pair, "datagrams": lambda: socket_pair(_socket.SOCK_DGRAM),
              "eventfd": lambda: [os.eventfd(0)] * 2, "fifo": lambda: [os.open(f"{SCRATCH}/fifo", os.O_RDWR)] * 2}
    for kind, number in QUEUES.items():  # one that is merely open already changes how programs are checkpointed
        if kind == "pipe" or {kind, "epoll", "passing"} & set(CHOSEN):
            for place, end in enumerate(makers[kind](), number):
                os.set_blocking(os.dup2(end, place), False)
    if "epoll" in CHOSEN:
        with select.epoll() as poller:
            os.dup2(poller.fileno(), POLLER)
    os.dup2(os.open(ROOTS[-1], os.O_DIRECTORY), FOLDER)
    for slot in SLOTS:
        os.dup2(os.open(f"{ROOTS[slot % len(ROOTS)]}/slot{slot}", os.O_RDWR | os.O_CREAT, 0o644), slot)
    for slot, inherited in zip(SLOTS[2:], os.environ.get("INHERITED", "").split()):
        os.dup2(int(inherited), slot)


if __name__ == "__main__":
    if "FIRST" not in os.environ:
        found_the_family()
    if "board" in CHOSEN:
        shared_operations.put_up_boards(Random(os.environ["CHOSEN"] + os.environ["BELLS"]))
    sys.exit(RandomProgram(sys.argv[1]).run(int(sys.argv[2])))
