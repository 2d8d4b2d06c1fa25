# Made-up projects that several flows share. bench/real_flows.py loads this before each flow.

# c_project COUNT: src/ gets that many modules, a header that all of them include, and a program that prints their sum.
c_project() {
  mkdir -p src
  echo '#define SCALE 1' >src/common.h
  for n in $(seq "$1"); do
    printf '#include <math.h>\n#include <stdio.h>\n#include <stdlib.h>\n#include "common.h"\n' >"src/m$n.c"
    for k in $(seq 25); do
      echo "long f${n}_$k(long x) { for (int i = 0; i < $k; i++) x = (x * 31 + i * SCALE) % 1000003; return x; }"
    done >>"src/m$n.c"
    echo "long m$n(void) { return f${n}_25($n); }" >>"src/m$n.c"
  done
  {
    echo '#include <stdio.h>'
    seq -f 'long m%g(void);' "$1"
    printf 'int main(void) { printf("%%ld\\n", 0 %s); }\n' "$(seq -f '+ m%g()' "$1" | xargs)"
  } >src/main.c
}
edit_c_project() { echo "#define SCALE $(($1 + 1))" >src/common.h; }

# java_project COUNT: the same, in Maven's layout.
java_project() {
  mkdir -p src/main/java/app
  for n in $(seq "$1"); do
    echo "package app; class M$n { static long value() {
      return java.util.stream.LongStream.range(0, $n).map(x -> x * Common.scale()).sum(); } }" >"src/main/java/app/M$n.java"
  done
  echo "package app; public class Main { public static void main(String[] a) {
    System.out.println(0 $(seq -f '+ M%g.value()' "$1" | xargs)); } }" >src/main/java/app/Main.java
  edit_java_project 0
}
edit_java_project() {
  echo "package app; class Common { static long scale() { return $(($1 + 1)); } }" >src/main/java/app/Common.java
}

# text_tree COUNT: that many small files, fifty to a folder.
text_tree() {
  for n in $(seq "$1"); do
    [[ -d tree/$((n / 50)) ]] || mkdir -p "tree/$((n / 50))"
    seq "$n" $((n + 200)) >"tree/$((n / 50))/f$n.txt"
  done
}
edit_text_tree() { for file in tree/*/f*7.txt; do echo "edit $1" >>"$file"; done; }

# mac_design WIDTH SEED: a multiplier with an accumulator, as mac.v.
mac_design() {
  echo "module mac(input clk, input rst, input [$1-1:0] a, input [$1-1:0] b, output reg [2*$1-1:0] sum);
    always @(posedge clk) sum <= rst ? $2 : sum + a * b;
  endmodule" >mac.v
}
