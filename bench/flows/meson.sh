# Meson
create() {
  c_project 120
  echo "project('app', 'c', default_options: ['buildtype=release'])
    test('runs', executable('app', $(printf "'%s'," src/*.c)))" >meson.build
}
edit() { edit_c_project "$1"; }
work() { [[ -d out ]] || meson setup out; meson test -C out; }
check() { out/app; }
