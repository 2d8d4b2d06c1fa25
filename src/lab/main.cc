#include "lab/commands.h"

int main(int argc, char** argv) {
  const ahead::Program program{"ahead-lab", "Real servers and clients, with emulated links between",
                               ahead::lab::lab_commands()};
  return program.main(argc, argv);
}
