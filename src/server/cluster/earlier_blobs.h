// The blobs that earlier processes of this server left in its log's folder. Their files are only
// read and removed: after a kill or a failed fsync, one may read well without being on the disk.
//
// Releases up to version 12 wrote no frames. They left:
//
//   <last>-<hash>                          a blob
//   <last>-<hash>.<pack>.<offset>.<size>   an empty file, for a blob that is in <pack>.pack
#pragma once

#include <map>
#include <set>

#include "server/cluster/blob_frames.h"

namespace ahead::server::cluster {

// The first whose servers read frames.
inline constexpr FormatVersion kBlobFramesVersion = 13;

// Writes and syncs a blob's file as version 12 did. The caller syncs the folder.
Status write_unframed(const std::string& folder, const BlobName& name, std::string_view bytes);
// If it fails, the next process removes the file.
void remove_unframed(const std::string& folder, const BlobName& name);

// For one thread at a time. It reads the files' headers when it is first asked something.
class EarlierBlobs {
 public:
  EarlierBlobs(std::string folder, const std::vector<std::string>& file_names);

  // It never returns damaged bytes. EIO if the blob may be in something that cannot be read.
  Result<std::string> get(const BlobName& name);
  // Removes each file whose blobs all end at `trimmed` or before.
  void sweep(Position trimmed);

 private:
  struct File {
    Position last = 0;  // of its blobs
    bool is_scanned = false;
    Status scan;  // it stays while this is an error
    uint64_t scans_wanted = 0;
  };
  struct Place {
    std::string file_name;
    uint64_t offset = 0, size = 0;

    auto operator<=>(const Place&) const = default;
  };

  void add_old_file(const std::string& file_name);
  // Only now and then for a file that has failed, since a bad sector takes seconds to give up on.
  void scan_files();

  const std::string folder_;
  std::map<std::string, File> files_;
  // By the name that an earlier release would give the blob's file.
  std::map<std::string, std::set<Place>> places_;
};

}  // namespace ahead::server::cluster
