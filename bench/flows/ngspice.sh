# A sweep of ngspice runs, from a pool of Python workers
create() {
  edit 0
  cat >sweep.py <<'END'
import multiprocessing, os, re, subprocess
def simulate(ohms):
    os.makedirs(f"corners/{ohms}", exist_ok=True)
    with open(f"corners/{ohms}/rc.cir", "w") as deck:
        deck.write(open("rc.template").read().replace("OHMS", str(ohms)))
    subprocess.run(["ngspice", "-b", "-o", "log", "rc.cir"], cwd=f"corners/{ohms}", check=True)
    return re.search(r"delay +=\s+(\S+)", open(f"corners/{ohms}/log").read())[1]
print(*multiprocessing.Pool(4).map(simulate, range(100, 4100, 100)), file=open("delays", "w"))
END
}
edit() {
  printf '%s\n' 'An RC delay' 'V1 a 0 PULSE(0 1 0 1n 1n 1 2)' 'R1 a b OHMS' "C1 b 0 $(($1 + 1))n" '.tran 2n 60u' \
    '.meas tran delay WHEN v(b)=0.5' .end >rc.template
}
work() { /usr/bin/python3 sweep.py; }
check() { cat delays; }
