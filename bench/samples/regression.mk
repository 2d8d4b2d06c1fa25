tests := 80200003 80000057 8000007a 800000b9 80000106 80000114

regression: $(tests:%=out/%.log)
	grep -h passed $^

out/%.log: scrambler.sv
	mkdir -p out
	+verilator --binary --Mdir out/$* "-GTAPS=32'h$*" $< >out/$*.build
	out/$*/Vscrambler >$@
