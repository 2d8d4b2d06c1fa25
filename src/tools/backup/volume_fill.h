// The long part of a volume's restore, which runs beside that of other volumes.
#pragma once

#include <stop_token>

#include "tools/backup/resumable_stream.h"

namespace ahead::tools {

struct VolumeFill {
  const BackupChain& backup;
  const BackupVolume& volume;
  std::unique_ptr<client::DirectLink> link;
  std::unique_ptr<ResumableStream> stream;  // on that link. It has begun.
  Ghosts ghosts;
  std::span<const VolumeEntry> lacking;  // that the share has, and the backup does not
  std::string marker;                    // as for ResumableStream::finish()

  // Returns how many names the volume has got.
  Result<uint64_t> run(const std::stop_token& stop);
};

}  // namespace ahead::tools
