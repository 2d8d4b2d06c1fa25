// A gateway's mount, which the kernel's NFS server exports: see docs/operate/nfs.md.
//
// That server acts as each NFS user in turn, on whichever of its threads is free, and names files
// by handles that outlast us. So little of the ordinary mount fits. Here a node's number is its
// Ino, for all users. Every request is its caller's, even through a file that another has opened.
// No read finds old bytes in the kernel's pages, and every write is saved before it is answered.
#pragma once

#include "client/fuse/gateway/handle_decoder.h"
#include "client/fuse/gateway/last_look_ups.h"
#include "client/fuse/gateway/open_files.h"
#include "client/fuse/state/request.h"
#include "client/fuse/threads/workers.h"

namespace ahead::client::mount {

// Root's state, with what all users of the gateway share.
struct ExportState : MountState {
  ExportState(Client& client, const HostPolicy& policy)
      : MountState(client), nodes(client.cluster()), decoder(client, policy, nodes) {}

  static ExportState& of(fuse_req_t request) { return of(fuse_req_userdata(request)); }
  static ExportState& of(Request& request) { return of(request.mount.all_users().front()); }
  static ExportState& of(void* roots) {
    return static_cast<ExportState&>(*static_cast<MountState*>(roots));
  }

  ExportedNodes nodes;
  HandleDecoder decoder;
  LastLookUps look_ups;
  OpenFiles files;
  std::atomic<bool> is_stopping = false;
};

fuse_lowlevel_ops export_operations();

class Export {
 public:
  // The mount may be /dev/fd/N, the device of a mount that the caller has made. `on_unmount` is
  // called, on another thread, if someone else unmounts it.
  static Result<std::unique_ptr<Export>> start(SharedHost& host, const HostPolicy& policy,
                                               const ClientConfig& config,
                                               const std::function<void()>& on_unmount);
  ~Export();

 private:
  Export(Client& client, const HostPolicy& policy, std::string path)
      : path_(std::move(path)), state_(client, policy) {}

  const std::string path_;
  dev_t device_ = 0;
  ExportState state_;
  std::optional<Workers> workers_;
  std::thread loop_;
};

}  // namespace ahead::client::mount
