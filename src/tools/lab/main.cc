#include "base/config/manual.h"
#include "tools/lab/commands.h"

int main(int argc, char** argv) {
  using namespace ahead;
  using namespace ahead::tools;
  CommandLine program{"ahead-lab",
                      "AheadFS's real servers and clients, with emulated links between"};
  program.add(lab::lab_commands());
  program.add(manual_commands(program));
  return program.main(argc, argv);
}
