# A tcsh flow with here-documents runs Tcl and gnuplot for each corner
create() {
  cat >flow.csh <<'END'
mkdir -p runs
foreach corner (`seq 25`)
  mkdir -p runs/$corner; pushd runs/$corner >/dev/null
  tclsh <<EOF | tee data >>../log
for {set i 0} {\$i < 9000} {incr i} { puts "\$i [expr {\$i * $corner % `cat ../../gain`}]" }
EOF
  gnuplot -e 'set terminal dumb; set output "plot"; plot "data"'
  flock ../lock echo $corner `cksum <data` >>../summary
  popd >/dev/null; echo done $corner
end
END
  edit 0
}
edit() { echo $(($1 + 77)) >gain; }
work() { rm -rf runs; tcsh -f flow.csh; }
check() { cksum <runs/summary; }
