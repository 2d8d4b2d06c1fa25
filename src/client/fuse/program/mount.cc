#include "client/fuse/program/mount.h"

#include <linux/fuse.h>
#include <signal.h>

#include "base/durable.h"
#include "base/log.h"
#include "client/daemon/job_notes.h"
#include "client/fuse/kernel/admission.h"
#include "client/fuse/kernel/mount_point.h"
#include "client/fuse/kernel/succession.h"
#include "client/fuse/kernel/writer_file.h"
#include "client/fuse/ops/idle_readers.h"
#include "client/fuse/ops/operations.h"
#include "client/fuse/state/shared_host.h"
#include "wire/local/mount_table.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kDirectIoAllowMmap = 1 << 4;  // in flags2

void negotiate(void*, fuse_conn_info* connection) {
  SelfAccess::can_skip_flush = connection->proto_minor >= 35;
  // With ATOMIC_O_TRUNC, the kernel would let others write and store to a file during such an open,
  // and then drop their pages.
  // With AUTO_INVAL_DATA, each read first compares the file's time with that of its cached pages.
  connection->want =
      connection->capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS |
                             FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_IOCTL_DIR);
  connection->want |= FUSE_CAP_DONT_MASK;  // a folder's default list overrules the umask
  if (MountTraits::does_kernel_check) connection->want |= connection->capable & FUSE_CAP_POSIX_ACL;
  // These are for the whole mount, so a volume that is down must not use them up.
  connection->max_background = connection->congestion_threshold = UINT16_MAX;
}

fuse_lowlevel_ops all_operations() {
  fuse_lowlevel_ops operations = {.init = negotiate};
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_open_operations(operations);
  add_file_operations(operations);
  add_hole_operations(operations);
  add_folder_operations(operations);
  add_lock_operations(operations);
  add_xattr_operations(operations);
  add_page_operations(operations);
  return operations;
}

fuse_session* new_session(MountState& state, const std::string& source,
                          const std::vector<const char*>& flags) {
  const std::string_view type = kMountType;
  std::string options = "-onoatime,";
  for (const char* flag : flags) options += concat(flag, ",");
  options += concat("subtype=", type.substr(type.find('.') + 1), ",fsname=");
  for (const char c : source)
    options += c == ',' || c == '\\' ? std::string{'\\', c} : std::string{c};
  char program[] = "ahead-client";
  char* words[] = {program, options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(2, words);
  const fuse_lowlevel_ops operations = all_operations();
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &state);
  fuse_opt_free_args(&arguments);
  return session;
}

// Debian's libfuse 3.14 cannot ask for these, so they are added to its first reply, that to INIT.
// Without the first, look-ups in one folder wait for each other. The server drops setuid bits
// itself.
ssize_t write_reply(int device, iovec* pieces, int count, void* state) {
  MountState& mount = *static_cast<MountState*>(state);
  if (!mount.negotiated.test_and_set() && count > 1) {
    fuse_init_out& reply = *static_cast<fuse_init_out*>(pieces[1].iov_base);
    reply.flags |= FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV_V2;
    if (MountTraits::can_map_direct_files) {
      reply.flags |= FUSE_INIT_EXT;
      reply.flags2 |= kDirectIoAllowMmap;
    }
  }
  auto& header = *static_cast<fuse_out_header*>(pieces[0].iov_base);
  const ssize_t written =
      Workers::note_answer(header) ? writev(device, pieces, count) : ssize_t(pieces[0].iov_len);
  const int error = errno;
  mount.page_keeper.note_reply(header.unique);
  errno = error;
  return written;
}

void fail_request(MountState& mount, uint64_t request, int error) {
  fuse_out_header answer{.len = sizeof answer, .error = -error, .unique = request};
  iovec piece{&answer, sizeof answer};
  write_reply(fuse_session_fd(mount.session), &piece, 1, &mount);  // fails if nobody waits any more
}

void note_offer(const fuse_init_in& offer) {
  MountTraits::can_map_direct_files =
      (offer.flags & FUSE_INIT_EXT) && (offer.flags2 & kDirectIoAllowMmap);
}

// Nor does it know TMPFILE, which looks just like a CREATE of the name "/".
ssize_t read_request(int device, void* buffer, size_t size, void* state) {
  MountState& mount = *static_cast<MountState*>(state);
  auto* header = static_cast<fuse_in_header*>(buffer);
  const auto is_about_hidden_file = [&](size_t length) {
    const std::span request(static_cast<const char*>(buffer), length);
    return answer_for_writer_file(device, request) || mount.common->mirrors.intercept(request) ||
           mount.sync_barriers.intercept(request);
  };
  const auto read_in_order = [&] {
    const auto turn = mount.page_keeper.turn_to_read();
    const ssize_t length = read(device, buffer, size);
    if (length > 0) mount.page_keeper.note_request(*header);
    return length;
  };
  ssize_t length = 0;
  do {
    header->len = 0;
    try {
      length = mount.reader_throttle.read_request(device, *header, read_in_order);
    } catch (...) {
      // Workers::run() cancels this thread, and that can strike once `read` has taken a request.
      if (header->len != 0) succession::hold(header->unique, header->opcode);
      throw;
    }
    if (length > 0 && header->nodeid == kPrivateNode) header->nodeid = kByInodeNode;
  } while (length > 0 && is_about_hidden_file(length));
  if (length > 0 && header->opcode == FUSE_INIT)
    note_offer(*reinterpret_cast<fuse_init_in*>(header + 1));
  if (length > 0 && header->opcode == FUSE_TMPFILE) header->opcode = FUSE_CREATE;
  return length;
}

// On a shared host, such a job's user may have no client yet.
bool awaits_earlier_jobs(const std::string& folder) {
  const auto users = list_folder(folder + "/users");
  return JobNotes(folder).awaits_any() ||
         (users && std::ranges::any_of(*users, [&](const std::string& uid) {
            return JobNotes(concat(folder, "/users/", uid)).awaits_any();
          }));
}

// Whether a program that is told nothing more may take its writes to the file for saved. Before
// Linux 6.6 an O_SYNC write() can be a WRITE and then an FSYNC, and fails whole if that does.
bool has_nothing_to_tell(Handles& handles, OpenInode& file) {
  if (file.losses() == 0 && MountTraits::can_map_direct_files) return true;
  return std::ranges::all_of(handles.handles_of(file.ino()), [](const auto& handle) {
    const std::lock_guard lock(handle->mutex);
    const bool awaits_fsync =
        handle->writes_synchronously && !handle->direct && !handle->unsaved_writers.empty();
    return !handle->writes || (handle->report_loss() && !awaits_fsync);
  });
}

// A write() whose later parts have been refused is over. Its last batch must say so, or the close
// of its file would send one too late, and report the loss of that.
void end_short_writes(const std::vector<MountState*>& users) {
  for (MountState* user : users) {
    for (const auto& file : user->handles.open_inodes()) file->end_call();
  }
}

// With `has_answered_all`, no call is being served or will be that could add to the writes. Only
// the pages of mappings go on coming, and those are not counted.
void save_writes(const std::vector<MountState*>& users, bool has_answered_all,
                 Clock::time_point deadline) {
  std::map<MountState*, std::map<std::shared_ptr<OpenInode>, uint64_t>> batches;
  for (MountState* user : users) {
    for (const auto& file : user->handles.open_inodes()) batches[user][file] = file->send_now();
  }
  for (MountState* user : users) {
    Handles& handles = user->handles;
    handles.drain_all(std::chrono::ceil<std::chrono::seconds>(deadline - Clock::now()));
    const auto is_saved = [&](const auto& sent) {
      return sent.first->drain(sent.second, 0s) && has_nothing_to_tell(handles, *sent.first);
    };
    if (has_answered_all && std::ranges::all_of(batches[user], is_saved))
      user->share.client().note_all_saved();
  }
}

// The threads of the mount read /proc, and so can wait for any process that hangs on another file
// system. Once the clients have stopped, nothing more will be saved, and an end like that of a
// killed daemon loses nothing.
void end_within(std::chrono::seconds time) {
  signal(SIGALRM, [](int) {
    constexpr std::string_view kMessage = "a thread is stuck, so the daemon leaves a dead mount\n";
    std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
    _exit(1);
  });
  alarm(time.count());
}

}  // namespace

Result<std::unique_ptr<Mount>> Mount::start(Client& client, const ClientConfig& config,
                                            std::function<void()> on_unmount, SharedHost* host) {
  const std::string& path = config.mount;
  const std::string& source = config.folder;  // by which jobs find the daemon in mountinfo
  MountTraits::does_kernel_check = host && !MountTraits::is_exported;
  std::unique_ptr<Mount> mount(new Mount(client, config));
  mount->replay_.emplace(client, config.folder);
  mount->state_.handles.spool().begin(config.folder, client.user().uid);
  mount->state_.common->untold_losses->begin(config.folder);
  const Admission admission = host ? Admission::every_user : admission_of_own_mount(path);
  const std::vector<const char*> flags = mount_flags(admission, config.read_only);
  if (admission == Admission::own_user) mount->state_.only_user = ::geteuid();
  fuse_session* session = mount->state_.session = new_session(mount->state_, source, flags);
  if (!session) return Error{EIO, "cannot mount on " + path};
  AHEAD_TRY(assign(mount->is_bare_folder_closed_, mount_session(session, path, source, flags)));
  AHEAD_TRY(mount->state_.self_access.begin(path));
  mount->state_.sync_barriers.begin(fuse_session_fd(session), path,
                                    config.syncfs_may_miss_writes || config.read_only);
  mount->state_.common->mirrors.begin(fuse_session_fd(session));
  client.held_locks().begin(mount->state_.self_access.device());
  if (host) AHEAD_TRY(host->serve(mount->state_, path));
  const fuse_custom_io transport = {.writev = write_reply, .read = read_request};
  fuse_session_custom_io(session, &transport, fuse_session_fd(session));
  const auto is_own = [&state = mount->state_](pid_t thread) {
    return std::ranges::any_of(state.all_users(),
                               [&](MountState* user) { return user->self_access.is(thread); });
  };
  Workers& workers = mount->workers_.emplace(
      session, is_own, std::bind_front(fail_request, std::ref(mount->state_)));
  set_source_of_mount_waits(std::bind_front(&Workers::waits_of, &workers));
  mount->loop_ = std::thread([&workers, on_unmount] {
    workers.run();
    on_unmount();
  });
  mount->state_.self_access.look_up_private_folder();
  mount->state_.sync_barriers.probe();
  mount->replay_->hold_up_syncfs(mount->state_.sync_barriers);
  mount->state_.watchers.begin();
  mount->refresher_ = refresh_idle_readers(mount->state_);
  return mount;
}

Mount::~Mount() {
  if (!state_.session) return;
  set_source_of_mount_waits({});
  // A client that starts afresh has no servers to wait for, but a shared host's others do.
  const bool is_alone = succession::has_begun() && !state_.host;
  const Clock::time_point deadline = Clock::now() + (is_alone ? 0s : 5s);
  const bool has_answered_all = workers_ && workers_->finish_changes(deadline);
  if (state_.host) state_.host->stop();
  // A lock request can hold a file's turn throughout an outage, until the client has stopped.
  std::future<void> ending =
      std::async(std::launch::async | std::launch::deferred, end_short_writes,
                 has_answered_all ? state_.all_users() : std::vector<MountState*>{});
  if (ending.wait_until(deadline) != std::future_status::timeout) ending.get();
  save_writes(state_.all_users(), has_answered_all, deadline);
  std::future<void> giving_up =
      std::async(std::launch::async | std::launch::deferred, &FolderLocks::give_up_unused_claims,
                 &state_.folder_locks);
  giving_up.wait_until(std::min(deadline, Clock::now() + 2s));
  if (state_.host) state_.host->roll().leave();
  bool has_jobs = false;
  for (MountState* user : state_.all_users()) {
    has_jobs |= user->share.client().has_jobs();
    user->handles.spool().keep_all();
    user->share.client().stop();
  }
  end_within(15s);
  ending = {}, giving_up = {};
  state_.sync_barriers.end();
  for (MountState* user : state_.all_users()) user->self_access.end();
  for (MountState* user : state_.all_users()) user->watchers.end();
  refresher_ = {};
  if (state_.host) state_.host->roll().end();
  if (state_.host) state_.host->revoked_users().end();
  if (workers_) workers_->stop();
  if (loop_.joinable()) loop_.join();
  // Parts of writes that were taken meanwhile hold the first user's barriers, which go first.
  for (MountState* user : state_.all_users()) user->handles.drain_all(1s);
  has_jobs = has_jobs || awaits_earlier_jobs(folder_);
  alarm(0);
  if (succession::has_begun() && (geteuid() == 0 || can_replace_dead_mount(path_)) &&
      succession::pass_on(fuse_session_fd(state_.session))) {
    fuse_session_destroy(state_.session);
    return;
  }
  // Jobs outlast us, and what their plain programs wrote to the bare folder would be lost.
  end_session(state_.session, path_, state_.self_access.device(),
              has_jobs && (!is_bare_folder_closed_ || can_replace_dead_mount(path_)));
}

}  // namespace ahead::client::mount
