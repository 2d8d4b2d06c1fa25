// `ahead-admin`: the commands of `ahead` that may take their time to start.
#include "admin/commands.h"
#include "config/manual.h"

int main(int argc, char** argv) {
  using namespace ahead;
  Program program{"ahead", "AheadFS: a network file system whose programs run ahead of the server"};
  for (const auto& family : {
           delegated_commands(),
           transfer_commands(),
           client_commands(),
           office_commands(),
           doctor_commands(),
           cluster_commands(),
           user_commands(),
           share_commands(),
           manual_commands(program),
       }) {
    program.commands.insert(program.commands.end(), family.begin(), family.end());
  }
  return program.main(argc, argv);
}
