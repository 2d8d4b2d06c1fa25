// Turns NFS handles back into inodes of the kernel, after a restart or once it has forgotten them.
//
// The NFS server does that before it takes on its caller's identity, so these requests come in the
// name of whomever the thread served last. They are answered from the inode's outline, which the
// servers give a gateway whoever asks. The caller's own rights are checked at the next request.
//
// For a file the kernel only looks up ".". A folder it also joins to the tree: it looks up "..",
// lists that to find the folder's name, and looks that up. It is shown one made-up name, so no
// folder has to be readable.
#pragma once

#include "client/daemon/client.h"
#include "client/fuse/gateway/exported_nodes.h"
#include "wire/trust/host_policy.h"

namespace ahead::client::mount {

// For any thread.
class HandleDecoder {
 public:
  HandleDecoder(Client& client, HostPolicy policy, ExportedNodes& nodes)
      : client_(client), policy_(std::move(policy)), nodes_(nodes) {}

  // Before each request for which that thread waits.
  void note_request(pid_t thread, Ino about);

  // Each returns false, and gives no answer, unless the request is part of a handle's decoding.
  bool look_up(fuse_req_t request, Ino folder, std::string_view name);
  bool get_attributes(fuse_req_t request, Ino ino);
  bool get_xattr(fuse_req_t request);
  bool open_folder(fuse_req_t request, fuse_file_info* file);
  bool read_folder(fuse_req_t request, off_t place, const fuse_file_info& file);

 private:
  struct Joining {
    Inode folder, parent;
  };

  Result<Inode> outline(Ino ino);
  std::optional<Joining> joining_by(fuse_req_t request);

  Client& client_;
  const HostPolicy policy_;
  ExportedNodes& nodes_;
  std::mutex mutex_;
  std::unordered_map<pid_t, Joining> joinings_;
};

}  // namespace ahead::client::mount
