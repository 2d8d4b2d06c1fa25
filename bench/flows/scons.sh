# SCons
create() { c_project 120; echo "Program('app', Glob('src/*.c'), CCFLAGS='-O2')" >SConstruct; }
edit() { edit_c_project "$1"; }
work() { scons -j8; }
check() { ./app; }
