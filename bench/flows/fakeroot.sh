# make install and tar under fakeroot
create() {
  c_project 40
  printf '%s\n' 'objects = $(patsubst %.c,%.o,$(wildcard src/*.c))' 'app: $(objects); $(CC) -o $@ $^' '$(objects): src/common.h' \
    'install: app; for f in app src/*.[ch]; do install -D -o 7 -g 8 $$f stage/$$f; done; tar --numeric-owner -czf app.tgz stage' >Makefile
}
edit() { edit_c_project "$1"; }
work() { make -j8; fakeroot make install; }
check() { stage/app; tar -tvf app.tgz | cut -d' ' -f2 | sort | uniq -c; }
