AC_INIT([flow], [1])
AC_CONFIG_HEADERS([config.h])
AC_PROG_CC
AC_PROG_CPP
AC_PROG_RANLIB
AC_PROG_SED
AC_SYS_LARGEFILE
AC_C_BIGENDIAN
AC_CHECK_HEADERS([dirent.h dlfcn.h fcntl.h langinfo.h locale.h netdb.h poll.h pthread.h pwd.h
                  sys/epoll.h sys/event.h sys/mman.h sys/socket.h termios.h windows.h wchar.h])
AC_CHECK_SIZEOF([long])
AC_CHECK_SIZEOF([off_t])
AC_CHECK_SIZEOF([void *])
AC_CHECK_MEMBERS([struct stat.st_mtim, struct stat.st_birthtime])
AC_SEARCH_LIBS([sqrt], [m])
AC_CHECK_FUNCS([accept4 clock_gettime fallocate fdatasync getline getrandom kqueue memrchr mkostemp
                openat pipe2 posix_spawn pread realpath strlcpy strndup utimensat vasprintf])
AC_FUNC_FORK
AC_OUTPUT
