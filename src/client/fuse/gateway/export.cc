#include "client/fuse/gateway/export.h"

#include <linux/fuse.h>

#include "base/log.h"
#include "client/fuse/kernel/mount_point.h"
#include "client/fuse/state/shared_host.h"
#include "wire/local/mount_table.h"

namespace ahead::client::mount {
namespace {

void negotiate(void*, fuse_conn_info* connection) {
  connection->want =
      connection->capable & (FUSE_CAP_EXPORT_SUPPORT | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_POSIX_ACL |
                             FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_DONT_MASK);
}

// An NFS client shares its cache among its users, and asks the server's kernel what each may do.
// So that kernel must judge modes and access lists too, as well as the servers.
fuse_session* new_session(MountState& state) {
  char program[] = "ahead-client";
  char options[] = "-onoatime,allow_other,default_permissions,subtype=aheadfs-gateway";
  char* words[] = {program, options};
  fuse_args arguments = FUSE_ARGS_INIT(2, words);
  fuse_lowlevel_ops operations = export_operations();
  operations.init = negotiate;
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &state);
  fuse_opt_free_args(&arguments);
  return session;
}

ssize_t write_reply(int device, iovec* pieces, int count, void* roots) {
  ExportState& state = ExportState::of(roots);
  // The errors of a daemon that is stopping must reach no NFS client, which will ask the next one.
  if (state.is_stopping) return static_cast<fuse_out_header*>(pieces[0].iov_base)->len;
  // Debian's libfuse 3.14 cannot ask for these in its first reply, that to INIT.
  if (!state.negotiated.test_and_set() && count > 1) {
    static_cast<fuse_init_out*>(pieces[1].iov_base)->flags |=
        FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV | FUSE_HANDLE_KILLPRIV_V2;
  }
  return writev(device, pieces, count);
}

ssize_t read_request(int device, void* buffer, size_t size, void* roots) {
  ExportState& state = ExportState::of(roots);
  auto& header = *static_cast<fuse_in_header*>(buffer);
  const ssize_t length = state.reader_throttle.read_request(
      device, header, [&] { return read(device, buffer, size); });
  if (length <= 0) return length;
  if (header.nodeid >> 62) header.nodeid = 0;  // from a damaged handle: no Ino has those bits
  // Their thread does not wait for these, so they may be read in the middle of its next handle.
  if (header.opcode != FUSE_RELEASE && header.opcode != FUSE_RELEASEDIR) {
    state.decoder.note_request(static_cast<pid_t>(header.pid), Ino{header.nodeid});
    state.look_ups.note_request(header);
  }
  return length;
}

}  // namespace

Result<std::unique_ptr<Export>> Export::start(SharedHost& host, const HostPolicy& policy,
                                              const ClientConfig& config,
                                              const std::function<void()>& on_unmount) {
  MountTraits::is_exported = true;
  const std::string& path = config.mount;
  std::unique_ptr<Export> made(new Export(host.roots_client(), policy, path));
  AHEAD_TRY(made->state_.files.begin(
      concat(config.folder, "/nfs-locks/", uint64_t(host.roots_client().cluster()))));
  fuse_session* session = made->state_.session = new_session(made->state_);
  if (is_dead_mount(path)) AHEAD_TRY(detach_mount(path));
  if (!session || fuse_session_mount(session, path.c_str()) != 0)
    return Error{EIO, "cannot mount on " + path};
  made->device_ = kernel_inode(path).value_or(KernelInode{}).device;
  AHEAD_TRY(host.serve(made->state_, path));
  const fuse_custom_io transport = {.writev = write_reply, .read = read_request};
  fuse_session_custom_io(session, &transport, fuse_session_fd(session));
  const auto is_own = [](pid_t) { return false; };
  const auto fail = [session, roots = &made->state_](uint64_t request, int error) {
    fuse_out_header answer{sizeof answer, -error, request};
    iovec whole{&answer, sizeof answer};
    write_reply(fuse_session_fd(session), &whole, 1, static_cast<MountState*>(roots));
  };
  Workers& workers = made->workers_.emplace(session, is_own, fail);
  made->loop_ = std::thread([&workers, on_unmount] {
    workers.run();
    on_unmount();
  });
  return made;
}

Export::~Export() {
  if (!state_.session) return;
  state_.is_stopping = true;
  if (state_.host) state_.host->stop();
  state_.files.close_all();
  for (MountState* user : state_.all_users()) user->share.client().stop();
  if (workers_) workers_->stop();
  if (loop_.joinable()) loop_.join();
  end_session(state_.session, path_, device_, false);
}

}  // namespace ahead::client::mount
