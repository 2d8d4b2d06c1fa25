// Sets up --private-tmp: see run/runtime/vfs/private_tmp.h.
#pragma once

#include "run/supervisor/start/client.h"
#include "wire/local/temp_folder.h"

namespace ahead::run {

// Fills in the job's settings, and the environment of its command. These names in the machine's
// /tmp stay in reach, since a session would break without them: those that hold the share, the
// client's folder, the working folder, the command or a private folder, the sockets of X, and
// whatever $SSH_AUTH_SOCK, $KRB5CCNAME and their like name.
Status make_tmp_private(const TempPlace& place, const JobOptions& options, const JobClient& client);

}  // namespace ahead::run
