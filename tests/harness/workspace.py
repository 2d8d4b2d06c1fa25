"""A chip's workspace, which builds with make, cc, ar and coreutils.

Each core has 600 files: RTL that the build checksums, register maps, and C models that it compiles.
Models find shared headers along a long search path, so most look-ups fail. Test benches are
compiled last, and linked with every model into a simulator whose output depends on all of it.

    python3 workspace.py FOLDER [CORES]
"""
import random
import sys
from pathlib import Path

FULL_SIZE = 100  # cores, for 60,000 files
LIBRARIES, SHARED_HEADERS = 12, 180
STIMULUS = "bench/stimulus.h"  # read by every test bench, after all models are built
REVISION = "bench/revision.h"  # read only by the simulator's main
DIGEST = "find out -type f | LC_ALL=C sort | xargs sha256sum | sha256sum"  # of all that a build wrote

RULES = """\
top := ../..
out := $(top)/out/$(notdir $(CURDIR))
search := $(addprefix -I,$(sort $(wildcard $(top)/lib/*))) -Iregs
objects := $(patsubst model/%.c,$(out)/%.o,$(sort $(wildcard model/*.c)))

core: $(out)/models.a $(out)/rtl.crc
$(out)/models.a: $(objects)
	$(RM) $@; $(AR) crsD $@ $^
$(out)/rtl.crc: $(sort $(wildcard rtl/*/*.sv)) | $(out)
	cksum $^ >$@.part; mv $@.part $@
$(out)/%.o: model/%.c | $(out)
	$(CC) -O1 -MMD $(search) -c -o $@ $<
$(out):
	mkdir -p $@
-include $(objects:.o=.d)
"""

MAKEFILE = """\
cores := $(notdir $(sort $(wildcard ip/*)))
archives := $(cores:%=out/%/models.a)
checksums := $(cores:%=out/%/rtl.crc)

out/report: out/simulator $(checksums)
	{ out/simulator; cat $(checksums) | cksum; } >$@; cat $@
out/simulator: bench/main.c bench/revision.h $(cores:%=out/%/bench.o) $(archives)
	$(CC) -o $@ $(filter-out %.h,$^)
out/%/bench.o: bench/%.c bench/stimulus.h | $(cores)
	$(CC) -O1 -c -o $@ $<
$(archives) $(checksums): $(cores) ;
$(cores):
	@$(MAKE) --no-print-directory -C ip/$@ -f ../../core.mk
.PHONY: $(cores)
"""


def shared_header(number):
    """Header 0 is read by nearly every model, and the last ones by few."""
    return f"lib/lib{number * 5 % LIBRARIES:02}/shared{number}.h"


def edit(header, value):
    """Shell text that changes a header's constant, replacing the file as an editor does."""
    return f"sed -i -E 's/^(#define [A-Z0-9_]+) [0-9]+u/\\1 {value}u/' {header}"


class _Writer:
    def __init__(self, top, seed):
        self.top, self.random = Path(top), random.Random(seed)

    def file(self, path, *lines):
        (self.top / path).parent.mkdir(parents=True, exist_ok=True)
        (self.top / path).write_text("".join(line.rstrip("\n") + "\n" for line in lines))

    def header(self, path):
        name = Path(path).stem
        offsets = (f"  {name}_field{n} = 0x{self.random.getrandbits(16):04x}," for n in range(self.random.randrange(10, 70)))
        self.file(path, "#pragma once", f"#define {name.upper()} {self.random.getrandbits(30)}u", "enum {", *offsets, "};")

    def module(self, path):
        stages = min(3000, int(self.random.paretovariate(1.3) * 14))
        self.file(path, f"module {Path(path).stem} (input logic clk, input logic [31:0] s0, output logic [31:0] q);",
                  *(f"  logic [31:0] s{n + 1} = s{n} + 32'h{self.random.getrandbits(32):08x};" for n in range(stages)),
                  f"  always_ff @(posedge clk) q <= s{stages};", "endmodule")

    def model(self, path, own_headers):
        popular = (int(SHARED_HEADERS ** self.random.random()) - 1 for _ in range(16))
        headers = [f"shared{number}" for number in dict.fromkeys(popular)] + own_headers
        self.file(path, *(f'#include "{header}.h"' for header in headers), f"unsigned {Path(path).stem}(unsigned state) {{",
                  *(f"  for (int n = 0; n < {self.random.randrange(4, 32)}; n++) state = (state ^ state >> 7) * 33 + {header.upper()};"
                    for header in headers), "  return state;", "}")

    def chain(self, path, head, callees, last):
        self.file(path, *(f"unsigned {callee}(unsigned);" for callee in callees), *head,
                  *(f"  state = {callee}(state);" for callee in callees), last, "}")

    def core(self, name, models, modules):
        for number in range(modules):
            self.module(f"ip/{name}/rtl/stage{number % 10}/{name}_unit{number}.sv")
        for number in range(models):
            maps = [f"{name}_map{number}_{bank}" for bank in range(3)]
            for header in maps:
                self.header(f"ip/{name}/regs/{header}.h")
            self.model(f"ip/{name}/model/{name}_model{number}.c", maps)
        self.chain(f"bench/{name}.c", ['#include "stimulus.h"', f"unsigned {name}(unsigned state) {{"],
                   [f"{name}_model{number}" for number in range(models)], "  return state + STIMULUS;")


def write_workspace(top, cores=FULL_SIZE, models=20, modules=519, seed=1):
    """`models` and `modules` are for each core. A build prints "revision N", REVISION's constant."""
    writer = _Writer(top, seed)
    writer.file("Makefile", MAKEFILE)
    writer.file("core.mk", RULES)
    writer.header(STIMULUS)
    writer.header(REVISION)
    for number in range(SHARED_HEADERS):
        writer.header(shared_header(number))
    names = [f"core{number:03}" for number in range(cores)]
    for name in names:
        writer.core(name, models, modules)
    writer.chain("bench/main.c", ["#include <stdio.h>", '#include "revision.h"', "int main(void) {", "  unsigned state = 1;"],
                 names, '  printf("revision %u\\nsignature %08x\\n", REVISION, state);')


if __name__ == "__main__":
    write_workspace(sys.argv[1], *map(int, sys.argv[2:]))
