# An Icarus Verilog regression, driven by a csh script
create() {
  edit 0
  echo 'module bench; reg clk = 0, rst = 1; reg [15:0] a = `SEED, b = 3; wire [31:0] sum; mac dut(clk, rst, a, b, sum);
    initial begin $dumpfile("wave.vcd"); $dumpvars;
      repeat (20000) begin #1 clk = 1; #1 clk = 0; rst = 0; a = a * 75 + 74; end $display("sum %0d", sum); end endmodule' >bench.v
  cat >regress.csh <<'END'
foreach seed (`seq 24`)
  mkdir -p runs/$seed
  (cd runs/$seed && iverilog -DSEED=$seed ../../bench.v ../../mac.v && vvp a.out >& sim.log) &
  if ($seed % 4 == 0) wait
end
grep -h sum runs/*/sim.log | sort > summary
END
}
edit() { mac_design 16 "$1"; }
work() { tcsh -f regress.csh; }
check() { cat summary; }
