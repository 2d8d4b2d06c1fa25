# GHDL, driven by a Tcl script
create() {
  edit 0
  for n in $(seq 20); do
    echo "use work.common.all; entity t$n is end; architecture a of t$n is begin process variable x : natural := $n; begin
      for i in 1 to 300000 loop x := (x * 31 + scale) mod 1000003; wait for 1 ns; end loop;
      report integer'image(x); wait; end process; end;" >"t$n.vhd"
  done
  echo 'exec ghdl -a common.vhd; set log [open results w]
    foreach file [lsort [glob t*.vhd]] { exec ghdl -a $file; puts $log [exec ghdl --elab-run [file rootname $file]]; puts $file }' >run.tcl
}
edit() { echo "package common is constant scale : natural := $(($1 + 1)); end;" >common.vhd; }
work() { tclsh run.tcl; }
check() { cat results; }
