# Qflow's csh scripts, from Verilog to a routed layout
create() { mkdir source synthesis layout log; edit 0; }
edit() { cd source; mac_design 3 "$1"; }
work() { qflow -T osu035 synthesize place route migrate mac; }
# Whether the netlist gets its fill cells depends on which second two files were written in, on local disk too.
check() { cksum synthesis/mac_synth.rtl.v layout/mac.def; grep -c "No failed routes" log/route.log; test -s layout/mac.mag; }
