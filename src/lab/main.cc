#include "config/manual.h"
#include "lab/commands.h"

int main(int argc, char** argv) {
  using namespace ahead;
  Program program{"ahead-lab", "AheadFS's real servers and clients, with emulated links between"};
  for (const auto& family : {lab::lab_commands(), manual_commands(program)}) {
    program.commands.insert(program.commands.end(), family.begin(), family.end());
  }
  return program.main(argc, argv);
}
