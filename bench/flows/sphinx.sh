# Sphinx, with four processes
create() {
  edit 0
  printf 'Manual\n======\n\n.. toctree::\n   :glob:\n\n   page*\n' >index.rst
  for n in $(seq 120); do
    printf 'Page %s\n========\n\nOf release |release|. See :doc:`page1`.\n\n.. code:: c\n\n   int x = %s;\n' "$n" "$n" >"page$n.rst"
  done
}
edit() { echo "project = 'app'; release = 'v$1'; exclude_patterns = ['out']" >conf.py; }
work() { sphinx-build -j4 . out; }
check() { cat out/page*.html | grep 'Of release' | cksum; }
