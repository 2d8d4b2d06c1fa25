// A scrambler and its inverse in a row must give back what went in.
module scrambler #(parameter logic [31:0] TAPS = 32'h8020_0003);
  logic clock = 0;
  logic [31:0] sender = 1, receiver = 1, word = 0, signature = 0;
  int cycles = 0;

  wire [31:0] line = word ^ sender;
  wire [31:0] received = line ^ receiver;

  function automatic logic [31:0] step(logic [31:0] state);
    return {state[30:0], ^(state & TAPS)};
  endfunction

  initial forever #1 clock = ~clock;

  always @(posedge clock) begin
    if (received != word) $fatal(1, "cycle %0d is garbled", cycles);
    sender <= step(sender);
    receiver <= step(receiver);
    word <= word * 1664525 + 1013904223;
    signature <= signature * 31 + line;
    cycles <= cycles + 1;
    if (cycles == 1_000_000) begin
      $display("passed %08x", signature);
      $finish;
    end
  end
endmodule
