# A regression runner in Python, which logs as it goes: a thread pool, a process pool and asyncio's subprocesses
create() {
  text_tree 120
  cat >run.py <<'END'
import asyncio, concurrent.futures, glob, logging, os, subprocess
logging.basicConfig(level=logging.INFO, handlers=[logging.FileHandler("run.log"), logging.StreamHandler()])
def save(kind, name, result): open(f"out/{kind}{os.path.basename(name)}", "wb").write(result)
def sort(name):
    save("t", name, subprocess.run(["sort", "-r", name], capture_output=True, timeout=60).stdout), logging.info(name)
def add(name):
    save("p", name, b"%d" % sum(map(int, filter(str.isdigit, open(name).read().split()))))
    return name
async def count(name, slots):
    async with slots:
        child = await asyncio.create_subprocess_exec("wc", name, stdout=subprocess.PIPE)
        save("a", name, (await child.communicate())[0]), logging.info(name)
async def count_all():
    slots = asyncio.Semaphore(4)
    await asyncio.gather(*(count(name, slots) for name in names))
names = sorted(glob.glob("tree/*/*.txt"))
os.makedirs("out", exist_ok=True)
with concurrent.futures.ThreadPoolExecutor(4) as pool: list(pool.map(sort, names))
with concurrent.futures.ProcessPoolExecutor(4) as pool:
    for name in pool.map(add, names): logging.info(name)
asyncio.run(count_all())
END
}
edit() { edit_text_tree "$1"; }
work() { /usr/bin/python3 run.py; }
check() { cat out/* | cksum; }
