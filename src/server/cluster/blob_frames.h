// One file of a server's log of blobs: a run of frames, each a header and a blob. There may be
// anything between two frames, such as zeros or a torn write. See docs/internals/log-format.md.
#pragma once

#include "server/cluster/peers/messages.h"

namespace ahead::server::cluster {

// A file of small blobs has this and a random number as its name. The other files are packs.
inline constexpr std::string_view kSmallBlobsPrefix = "small-";

BlobName name_for(Position last, std::string_view bytes);

inline constexpr size_t kFrameHeaderSize = 48;

// What goes before the blob in the file called `file_name`. It is valid in no other file, so a user
// who stores a copy of a log's file adds no frames.
std::string frame_header(std::string_view file_name, const BlobName& name, size_t size);

struct Frame {
  BlobName name;
  uint64_t offset = 0, size = 0;  // of the blob, which may be torn or damaged: check its hash
};

struct FoundFrames {
  std::vector<Frame> frames;
  Status status;  // an error if some of the file could not be read, and may hold more
};

// A damaged header costs only its own frame.
FoundFrames find_frames(const std::string& folder, const std::string& file_name);

// EIO if it cannot be read, and ENOENT if the bytes there are not that blob's.
Result<std::string> read_blob(const std::string& path, const Frame& frame);

}  // namespace ahead::server::cluster
