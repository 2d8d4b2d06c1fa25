# Borg archives a tree into a repository beside it, and extracts it again
create() { c_project 400; }
edit() { edit_c_project "$1"; }
work() {
  [[ -d repo ]] || borg init -e none repo
  borg create --stats "repo::$RANDOM$RANDOM" src; rm -rf copy; mkdir copy
  name=$(borg list --short --last 1 repo); cd copy; borg extract "../repo::$name"
}
check() { cat copy/src/* | cksum; }
