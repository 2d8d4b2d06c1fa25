cat >counter.v <<'END'
module counter(input clk, output reg [3:0] q = 0);
  always @(posedge clk) q <= q + 3;
endmodule
END
cat >bench.v <<'END'
module bench;
  reg clk = 0; wire [3:0] q; counter c(clk, q);
  initial begin $dumpfile("waves.vcd"); $dumpvars; repeat (9) #1 clk = !clk; #1 $display(q); end
endmodule
END
iverilog -o simulation bench.v counter.v; ./simulation; tail -n +4 waves.vcd | cksum
yosys -q -p 'read_verilog counter.v; synth; write_verilog gates.v'; cksum gates.v
verilator --cc counter.v; cat obj_dir/*.cpp | cksum
