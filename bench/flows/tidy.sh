# clang-tidy and clang's own builds, in parallel
create() { c_project 32; }
edit() { edit_c_project "$1"; }
work() {
  ls src/*.c | xargs -P 8 -I{} sh -c 'clang-tidy --quiet -checks="-*,readability-magic-numbers" {} -- >{}.notes 2>&1; clang -O1 -c -o {}.o {}'
  clang -o app src/*.o
}
check() { ./app; cat src/*.notes | grep -c warning:; }
