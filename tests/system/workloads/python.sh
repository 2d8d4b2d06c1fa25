cat >module.py <<'END'
from pathlib import Path
def square(n):
    Path(f"square{n}").write_text(str(n * n))
    return int(Path(f"square{n}").read_text())
END
cat >main.py <<'END'
import asyncio, concurrent.futures, mmap, multiprocessing, os, pty, resource, shutil, signal, socket, subprocess, tempfile, time
from module import square

async def shout(text):
    child = await asyncio.create_subprocess_shell("cat - square3", stdin=-1, stdout=-1)
    return (await child.communicate(text))[0]

async def chorus():
    return await asyncio.gather(shout(b"a"), shout(b"b"))

def ring(*_):
    print("alarm", square(2))

with concurrent.futures.ThreadPoolExecutor(4) as pool:
    print(sum(pool.map(square, range(100))))
    print(list(pool.map(lambda n: subprocess.check_output(["cat", f"square{n}"]), range(8))))
print(asyncio.run(chorus()))
signal.signal(signal.SIGALRM, ring)
signal.setitimer(signal.ITIMER_REAL, 0.01)
while signal.getitimer(signal.ITIMER_REAL)[0]:
    time.sleep(0.002)
with tempfile.TemporaryDirectory() as folder:
    shutil.copytree(".", folder + "/copy", ignore=shutil.ignore_patterns("square??", "__*"))
    print(len(os.listdir(folder + "/copy")))
terminals = [pty.openpty() for _ in range(2)]
for n, (master, _) in enumerate(terminals):
    os.write(master, b"%d\n" % square(n))
print([os.read(slave, 9) for _, slave in terminals])
ours, theirs = socket.socketpair()
subprocess.run(["cat", "square5"], stdout=theirs)
print(ours.recv(9, socket.MSG_DONTWAIT))
resource.setrlimit(resource.RLIMIT_NOFILE, (1200, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
many = [open(f"square{n % 100}") for n in range(1100)]
print(sum(int(file.read()) for file in many))
for file in many:
    file.close()
with open("square9") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapped:
    mapped.madvise(mmap.MADV_DONTNEED)
    print(mapped[:])
with multiprocessing.Pool(2) as pool:
    print(pool.map(square, range(6)))
END
/usr/bin/python3 main.py
