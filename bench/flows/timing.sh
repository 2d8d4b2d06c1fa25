# Yosys and OpenSTA, with their Tcl scripts and a cell library on the share
create() {
  edit 0
  cp /usr/share/qflow/tech/osu035/osu035_stdcells.lib cells.lib
  printf '%s\n' 'yosys -import' 'read_verilog mac.v' 'synth -top mac' 'dfflibmap -liberty cells.lib' \
    'abc -liberty cells.lib' 'opt_clean -purge' 'write_verilog -noattr netlist.v' >synth.tcl
  printf '%s\n' 'read_liberty cells.lib' 'read_verilog netlist.v' 'link_design mac' \
    'foreach period {2 4 6 8 10} { create_clock -period $period clk; report_checks > timing.$period }' >sta.tcl
}
edit() { mac_design 24 "$1"; }
work() { yosys -c synth.tcl; sta -exit sta.tcl; }
check() { grep slack timing.*; }
