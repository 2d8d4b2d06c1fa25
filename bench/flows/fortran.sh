# gfortran under make, with module files that are compared and renamed into place
create() {
  edit 0
  for n in $(seq 60); do
    printf 'module m%s\nuse common\ncontains\ninteger function f%s()\nf%s = scale * %s\nend function\nend module\n' "$n" "$n" "$n" "$n" >"m$n.f90"
  done
  { seq -f 'use m%g' 60; echo 'integer :: s = 0'; seq -f 's = s + f%g()' 60; printf 'print *, s\nend\n'; } >top.f90
  cat >Makefile <<'END'
PARTS = $(patsubst %.f90,%.o,$(wildcard m*.f90))
app: top.o common.o $(PARTS); gfortran -o $@ $^
top.o: $(PARTS)
$(PARTS): common.o
%.o: %.f90; gfortran -O2 -c $<
END
}
edit() { printf 'module common\ninteger, parameter :: scale = %s\nend module\n' $(($1 + 1)) >common.f90; }
work() { make -j8; }
check() { ./app; }
