# A Verilator regression
create() { cp "$SAMPLES"/{regression.mk,scrambler.sv} .; }
edit() { sed -i "s/signature \* [0-9]*/signature * $((31 + 2 * $1))/" scrambler.sv; }
work() { make -j8 -f regression.mk; }
check() { grep -h passed out/*.log; }
