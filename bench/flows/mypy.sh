# mypy and compileall, which keep caches beside the sources
create() {
  mkdir app
  touch app/__init__.py
  edit 0
  for n in $(seq 150); do
    { echo 'from app.common import SCALE'; seq -f "def f%g(x: int) -> int: return x * SCALE + $n" 25; } >"app/m$n.py"
  done
}
edit() { echo "SCALE = $(($1 + 1)); EDIT_$1 = True" >app/common.py; }
work() { /usr/bin/python3 -m mypy app; /usr/bin/python3 -m compileall -j 4 -f app; }
check() { /usr/bin/python3 -Bc 'from app import m7; print(m7.f3(5))'; }
