# A model of 1 GiB in C, which reads a stimulus and rewrites its status file at each step
create() {
  for n in $(seq 0 59); do echo "$n" >"stimulus$n"; done
  cat >model.c <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(void) {
  const size_t cells = 1ul << 27;
  unsigned long *state = memset(malloc(8 * cells), 1, 8 * cells), seed = 7, sum = 0, input;
  for (int step = 0; step < 60; step++) {
    char name[32];
    snprintf(name, sizeof name, "stimulus%d", step);
    FILE* file = fopen(name, "r");
    if (!file || fscanf(file, "%lu", &input) != 1 || fclose(file)) return 1;
    for (int event = 0; event < 2000000; event++) {
      seed ^= seed << 13, seed ^= seed >> 7, seed ^= seed << 17;
      sum += state[seed % cells] += input;
    }
    if (!(file = fopen("status", "w")) || fprintf(file, "%d %lu\n", step, sum) < 0 || fclose(file)) return 1;
  }
}
END
}
edit() { echo "$((100 + $1))" >stimulus3; }
work() { gcc -O1 -o model model.c; ./model; }
check() { cat status; }
