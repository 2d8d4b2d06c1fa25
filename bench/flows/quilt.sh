# quilt takes a series of twenty patches off a vendor's sources, and puts it on again
create() {
  c_project 40
  for i in $(seq 20); do quilt new "fix$i"; quilt add "src/m$i.c"; echo "/* fix $i */" >>"src/m$i.c"; quilt refresh; done >/dev/null
}
edit() { echo "/* edit $1 */" >>src/m20.c; }
work() { quilt refresh; quilt pop -a; quilt push -a --refresh; }
check() { cat src/*.c | cksum; }
