# Rake, which starts compilers from several threads
create() {
  c_project 80
  cat >Rakefile <<'END'
OBJECTS = FileList['src/*.c'].ext('o')
rule('.o' => ['.c', 'src/common.h']) { |task| sh "cc -O1 -c -o #{task.name} #{task.source}" }
multitask(objects: OBJECTS)
task(default: :objects) { sh "cc -o app #{OBJECTS}" }
END
}
edit() { edit_c_project "$1"; }
work() { rake -j8; }
check() { ./app; }
