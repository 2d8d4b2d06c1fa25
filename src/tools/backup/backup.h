// Copies one volume into a backup. See docs/operate/backups.md.
#pragma once

#include <stop_token>

#include "client/link/direct_link.h"
#include "tools/backup/backup_contents.h"

namespace ahead::tools {

// `top` is a snapshot's root, or the live one. That shows one moment only within one answer, so
// all its content is fetched, and what the backup already has is dropped here.
Status back_up_volume(client::DirectLink& servers, Ino top, BackupContents& contents,
                      const std::stop_token& stop);

}  // namespace ahead::tools
