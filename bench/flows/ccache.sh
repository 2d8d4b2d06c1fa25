# make with ccache, whose cache is in the home folder
create() {
  c_project 120
  printf '%s\n' 'CC = ccache gcc' 'CFLAGS = -O2' 'objects = $(patsubst %.c,%.o,$(wildcard src/*.c))' \
    'app: $(objects); $(CC) -o $@ $^' '$(objects): src/common.h' >Makefile
}
edit() { edit_c_project "$1"; }
work() { make -j8; }
check() { ./app; }
