// The FUSE mount, on which any program works by waiting. docs/use/mount.md says what it promises.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/fuse/state/request.h"
#include "client/fuse/threads/workers.h"
#include "client/fuse/writeback/spool_replay.h"

namespace ahead::client::mount {

class Mount {
 public:
  // `on_unmount` is called, on another thread, if someone else unmounts it. With a `host` it is
  // open to every user, and `client` is root's.
  static Result<std::unique_ptr<Mount>> start(Client& client, const ClientConfig& config,
                                              std::function<void()> on_unmount,
                                              SharedHost* host = nullptr);
  // Gives unsaved writes a few seconds, then stops the client and unmounts.
  ~Mount();

 private:
  Mount(Client& client, const ClientConfig& config)
      : path_(config.mount), folder_(config.folder), state_(client) {}

  const std::string path_, folder_;
  bool is_bare_folder_closed_ = false;
  MountState state_;
  std::optional<Workers> workers_;
  std::thread loop_;
  std::jthread refresher_;
  std::optional<SpoolReplay> replay_;
};

}  // namespace ahead::client::mount
