# Bats runs shell tests
create() {
  for i in $(seq 30); do printf '@test "case %s" {\n  run sh tool %s\n  [ "$status" = 0 ]\n  echo "$output" >"out%s"\n}\n' "$i" "$i" "$i"; done >tool.bats
  edit 0
}
edit() { echo "seq \$1 | awk '{ s += \$1 * $(($1 + 1)) } END { print s }'" >tool; }
work() { bats tool.bats; }
check() { cat out* | cksum; }
