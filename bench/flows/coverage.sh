# gcov and lcov: test programs that merge their counters into shared files under locks
create() {
  c_project 30
  printf 'CFLAGS = --coverage\napp: $(patsubst %%.c,%%.o,$(wildcard src/*.c))\n\t$(CC) --coverage -o $@ $^\n%%.o: %%.c src/common.h\n\t$(CC) $(CFLAGS) -c -o $@ $<\n' >Makefile
}
edit() { edit_c_project "$1"; }
work() {
  make -j8
  find . -name '*.gcda' -delete
  seq 24 | xargs -P 8 -n 1 ./app
  lcov --capture --directory src --output-file all.info
  genhtml --output-directory report all.info
}
check() { ./app; lcov --summary all.info 2>&1 | grep lines; }
