# Autoconf, Automake and Libtool
create() {
  c_project 40
  printf '%s\n' 'AC_INIT([app], [1])' 'AM_INIT_AUTOMAKE([foreign subdir-objects])' LT_INIT AC_PROG_CC \
    'AC_CONFIG_FILES([Makefile])' AC_OUTPUT >configure.ac
  printf '%s\n' 'lib_LTLIBRARIES = libparts.la' "libparts_la_SOURCES = $(echo src/m[0-9]*.c)" 'bin_PROGRAMS = app' \
    'app_SOURCES = src/main.c' 'app_LDADD = libparts.la' >Makefile.am
}
edit() { edit_c_project "$1"; }
work() { [[ -f Makefile ]] || { autoreconf -i; ./configure --prefix=/opt/app; }; make -j8 install DESTDIR="$PWD/out"; }
check() { LD_LIBRARY_PATH=out/opt/app/lib out/opt/app/bin/app; }
