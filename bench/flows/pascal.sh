# Free Pascal, one process that writes many units and then runs the linker by a script
create() {
  edit 0
  for n in $(seq 200); do
    echo "unit u$n; interface function f$n: longint; implementation uses common; function f$n: longint; begin f$n := Scale * $n end; end." >"u$n.pas"
  done
  echo "uses $(seq -s, -f u%g 200); begin writeln(0 $(seq -f '+ f%g' 200)) end." >app.pas
}
edit() { echo "unit common; interface const Scale = $(($1 + 1)); implementation end." >common.pas; }
work() { fpc -B app.pas; }
check() { ./app; }
