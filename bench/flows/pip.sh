# venv and pip, installing a project
create() {
  mkdir -p project/parts
  for n in $(seq 100); do echo "from . import SCALE; VALUE = $n * SCALE" >"project/parts/m$n.py"; done
  echo "import setuptools; setuptools.setup(name='parts', version='1', packages=['parts'])" >project/setup.py
  edit 0
}
edit() { echo "SCALE = $(($1 + 1))" >project/parts/__init__.py; }
work() {
  [[ -d venv ]] || /usr/bin/python3 -m venv --system-site-packages venv
  venv/bin/pip install --no-index --no-build-isolation --force-reinstall ./project
}
check() { venv/bin/python -B -c 'import parts.m77; print(parts.m77.VALUE)'; }
