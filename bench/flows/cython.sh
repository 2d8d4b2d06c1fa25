# setuptools builds extensions with Cython, and NumPy tests them
create() {
  for i in $(seq 4); do printf 'include "gain.pxi"\ndef f(int x):\n    return x * %s * GAIN\n' "$i" >"m$i.pyx"; done
  printf '%s\n' 'from setuptools import setup' 'from Cython.Build import cythonize' 'setup(ext_modules=cythonize("m*.pyx", language_level=3))' >setup.py
  edit 0
}
edit() { echo "DEF GAIN = $(($1 + 1))" >gain.pxi; }
work() { /usr/bin/python3 setup.py build_ext -i -j4; /usr/bin/python3 -c 'import numpy, m4; numpy.savetxt("out", [m4.f(3)])'; }
check() { cat out; }
