# Python's process pool, a manager and a socket server analyse traces, and write a report for each
create() {
  mkdir traces; for i in $(seq 60); do seq "$i" 7 200000 >"traces/$i"; done
  cat >analyse.py <<'END'
import multiprocessing, os
def analyse(job):
    name, seen = job
    total = sum(int(line) % int(GAIN) for line in open(f"traces/{name}"))
    open(f"reports/{name}", "w").write(f"{total}\n")
    seen[name] = total
GAIN = open("gain").read()
if __name__ == "__main__":
    os.makedirs("reports", exist_ok=True)
    with multiprocessing.Manager() as manager, multiprocessing.get_context("forkserver").Pool(4) as pool:
        seen = manager.dict()
        pool.map(analyse, [(name, seen) for name in os.listdir("traces")], 1)
        print(sum(seen.values()), file=open("total", "w"))
END
  edit 0
}
edit() { echo $(($1 + 5)) >gain; }
work() { /usr/bin/python3 analyse.py; }
check() { cat total reports/7; }
