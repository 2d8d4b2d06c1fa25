// Volumes are restored one after another, each through a ResumableStream. A volume that is done has
// no folder of progress any more, so if there are several, the root volume's last batch makes
// another, which stays until they are all done:
//
//   /.ahead-restore-HASH/begun-ROOT   that volume, by its number in the backup, has had its folder
//                        begun-ROOT-as-ID  the same, if it has another number here
//                        begun-lost-ID  but this one, by its number here, has been lost since
//                        begun-kept-ID  that one has outlived the backup's share
//                        begun-share    is there from the start
//                        begun-root     in its place, if 0.3.0 began: that never wrote -as-ID
//
// So a volume is done if it has begun and has no folder, unless its root shows otherwise: see
// has_been_finished() in restore.cc. What it holds says nothing: users may have emptied it since,
// or filled one that the restore has not come to.
#pragma once

#include "tools/backup/backup_chain.h"
#include "tools/control/look_up.h"

namespace ahead::tools {

std::string marker_for(const BackupChain& backup);
std::string record_of_loss(VolumeId id);
std::string record_of_survival(VolumeId id);
// Makes or removes that record in the marker, unless it is so already.
Status set_record(client::DirectLink& root, Ino marker, const std::string& name, bool is_present);

// The name that is in the share's root while a restore has other volumes still to do, or "".
Result<std::string> marker_of_unfinished_restore(client::DirectLink& link, Ino root);
// Call it before a lost volume gets a new root, which such a restore would take for its own work.
// Whatever then restores that volume takes the word back.
Status tell_restore_of_loss(client::DirectLink& root, VolumeId id, bool is_lost);
// Whether an unfinished restore of that backup has taken the volume for the backup's of that
// number.
Result<bool> has_restore_met(client::DirectLink& root, const BackupChain& backup, VolumeId id);

}  // namespace ahead::tools
