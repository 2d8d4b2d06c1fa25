cat >configure.ac <<'END'
AC_INIT([demo], [1])
AC_PROG_CC
AC_CHECK_FUNCS([mmap no_such_function])
AC_CONFIG_FILES([result])
AC_OUTPUT
END
echo '@DEFS@' >result.in
autoconf; ./configure; cat result
