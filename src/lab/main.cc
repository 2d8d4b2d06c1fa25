#include "config/manual.h"
#include "lab/commands.h"

int main(int argc, char** argv) {
  using namespace ahead;
  CommandLine program{"ahead-lab",
                      "AheadFS's real servers and clients, with emulated links between"};
  program.add(lab::lab_commands());
  program.add(manual_commands(program));
  return program.main(argc, argv);
}
