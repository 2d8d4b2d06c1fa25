// `ahead-admin`: the commands of `ahead` that may take their time to start.
#include "base/config/manual.h"
#include "tools/admin/commands.h"

namespace {

constexpr const char* kManual = R"(.SH DESCRIPTION
.B ahead client
mounts the share, usually at ~/share. Any program can use it there, and waits for the servers at
each call. Under
.B ahead run
or
.BR "ahead shell" ,
a program carries on from cached answers while the servers check them, and is rolled back if one
was stale. Its output is held until then, so that nobody sees the result of a wrong guess.
.PP
To set up servers and users, follow
.IR /usr/share/doc/aheadfs/docs/operate/install.md .
If something does not work, start with
.BR "ahead doctor" .
.SH EXIT STATUS
.B ahead run
exits with the command's status, once its output is out and its writes are saved; with 126 or 127
if the command cannot be run; and with 125 if the job failed for a reason of our own.
The other commands exit with 0 on success and 1 on failure. Bad usage gives 2.
)";

}  // namespace

int main(int argc, char** argv) {
  using namespace ahead;
  using namespace ahead::tools;
  CommandLine program{"ahead", "A network file system whose programs run ahead of the server",
                      kManual};
  program.add(delegated_commands());
  program.add(transfer_commands());
  program.add(client_commands());
  program.add(office_commands());
  program.add(setup_commands());
  program.add(doctor_commands());
  program.add(cluster_commands());
  program.add(vouch_commands());
  program.add(load_commands());
  program.add(volume_commands());
  program.add(reserve_commands());
  program.add(standby_commands());
  program.add(user_commands());
  program.add(share_commands());
  program.add(backup_commands());
  program.add(quota_commands());
  program.add(snapshot_commands());
  program.add(manual_commands(program));
  return program.main(argc, argv);
}
