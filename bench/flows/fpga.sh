# Yosys, nextpnr and IceStorm, from Verilog to a bitstream
create() { edit 0; }
edit() { mac_design 16 "$1"; }
work() {
  yosys -l synth.log -p 'synth_ice40 -top mac -json mac.json' mac.v
  nextpnr-ice40 --hx8k --package ct256 --json mac.json --asc mac.asc -l route.log
  icepack mac.asc mac.bin
}
check() { cksum mac.bin; }
