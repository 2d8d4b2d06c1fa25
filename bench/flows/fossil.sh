# Fossil commits ten changes and updates between them
create() { c_project 120; export USER=me; fossil init ../"$(basename "$PWD")".fossil >/dev/null; mv ../"$(basename "$PWD")".fossil repo.fossil; }
edit() { edit_c_project "$1"; }
work() {
  export USER=me
  [[ -e .fslckout ]] || { fossil open -f repo.fossil; fossil add src; }
  for i in $(seq 10); do echo "/* $i */" >>"src/m$i.c"; fossil commit --no-warnings -m "Change $i"; done
  fossil update prev; fossil update trunk; fossil status
}
check() { cat src/*.[ch] | cksum; }
