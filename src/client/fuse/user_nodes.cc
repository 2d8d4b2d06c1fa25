#include "client/fuse/user_nodes.h"

#include <thread>

#include "client/fuse/shared_host.h"

namespace ahead::client::mount {
namespace {

// An owner could change the mode.
bool is_closed(const Identity& user, const Inode& folder) {
  return !user.owns(folder) && !user.may(R_OK, folder) && !user.may(X_OK, folder);
}

// Whoever has a FIFO's node can open either end, through /proc/self/fd.
bool may_share_node(const Identity& user, const Inode& inode) {
  return user.owns(inode) || user.may(S_ISFIFO(inode.mode) ? R_OK | W_OK : W_OK, inode);
}

bool is_forbidden(const Identity& user, const Inode& found, const Walk& walk) {
  const std::optional<SystemCall>& call = walk.call();
  if (found.is_folder() && is_closed(user, found)) return !call || !call->keeps_nothing;
  if (!call) return false;
  if (call->watches) return !user.may(R_OK, found) && !walk.passes_through();
  // On a node of their own, they would wait for ever for somebody to open the other end.
  if (S_ISFIFO(found.mode))
    return call->opens_for != 0 &&
           (!user.may(call->opens_for, found) || !may_share_node(user, found));
  return S_ISSOCK(found.mode) && call->connects && !user.may(W_OK, found);
}

bool is_open(MountState& mount, const Node& node) {
  return std::ranges::any_of(mount.all_users(), [number = number_of(node)](MountState* user) {
    return user->handles.has_node_open(number);
  });
}

bool may_still_read(MountState& user, Ino file) {
  const Result<Inode> now = user.share.inode(file, true);
  return now && (user.share.user().may(R_OK, *now) || user.share.user().may(X_OK, *now));
}

// The kernel does not wait for us to hear of a last close, as in `cp a b; ./b`. If the file is
// truly open, this wait only puts off an ETXTBSY.
bool turns_out_closed(MountState& user, const Inode& file) {
  using namespace std::chrono_literals;
  for (const auto end = Clock::now() + 500ms; user.handles.is_open_for_writing(file.ino);) {
    if (Clock::now() > end) return false;
    std::this_thread::sleep_for(1ms);
  }
  const Result<Inode> now = user.share.inode(file.ino);
  return now && now->content_version == file.content_version;
}

}  // namespace

bool Programs::look_up(const Inode& file, bool runs) {
  const std::lock_guard lock(mutex_);
  const auto known = programs_.find(file.ino);
  if (known != programs_.end() && known->second.version == file.content_version) {
    known->second.look_ups++;
    return true;
  }
  if (runs) programs_[file.ino] = {file.content_version, 1};
  return runs;
}

void Programs::forget(const Node& node, uint64_t times) {
  const std::lock_guard lock(mutex_);
  const auto known = programs_.find(node.ino);
  if (known == programs_.end() || known->second.version != node.program) return;
  uint64_t& look_ups = known->second.look_ups;
  if ((look_ups -= std::min(times, look_ups)) == 0) programs_.erase(known);
}

bool Programs::retire(const Node& node) {
  const std::lock_guard lock(mutex_);
  const auto known = programs_.find(node.ino);
  if (known == programs_.end() || known->second.version != node.program) return false;
  programs_.erase(known);
  return true;
}

Node own_node(const MountState& mount, Ino file) {
  return {.ino = file, .user = mount.host ? std::optional(mount.number) : std::nullopt};
}

Node node_to_give(Request& request, const Inode& inode, bool by_number) {
  MountState& mount = request.mount;
  if (!mount.host || inode.is_symlink()) return {inode.ino};
  const Node own = own_node(mount, inode.ino);
  if (!inode.is_file()) return may_share_node(mount.share.user(), inode) ? Node{inode.ino} : own;
  if (by_number || request.is_self_access()) return own;
  if (mount.host->covered_files().look_up(request, inode)) return CoveredFiles::node_of(inode.ino);
  const std::optional<SystemCall>& call = request.walk().call();
  const bool runs = call && call->runs && mount.share.user().may(X_OK, inode);
  // The kernel refuses to run a file that is open for writing, if it is the same node.
  if (mount.handles.is_open_for_writing(inode.ino) && !(runs && turns_out_closed(mount, inode)))
    return own;
  const Node program{.ino = inode.ino, .program = inode.content_version};
  // A writer gets the program's node only to be refused if it runs, and is otherwise sent round
  // again. It cannot be twice, and would then be unable to map the file.
  const bool is_writers_last = call && (call->opens_for & W_OK) && request.walk().may_be_last();
  if (is_writers_last && !is_open(mount, program)) return own;
  return mount.host->programs().look_up(inode, runs) ? program : own;
}

Status check_unasked_use(Request& request, const Inode& found) {
  if (!request.mount.host || request.is_self_access()) return {};
  const Identity& user = request.mount.share.user();
  if (!is_forbidden(user, found, request.walk())) return {};
  const Result<Inode> confirmed = request.walk().confirmed(found.ino, Aspect::access);
  AHEAD_TRY(confirmed);
  return is_forbidden(user, *confirmed, request.walk()) ? Error{EACCES} : Status();
}

bool is_open_to_somebody_shut_out(MountState& mount, const Node& node) {
  return std::ranges::any_of(mount.all_users(), [&](MountState* user) {
    return user != &mount && user->handles.has_node_open(number_of(node)) &&
           !may_still_read(*user, node.ino);
  });
}

Result<size_t> read_program(MountState& mount, const Node& node, uint64_t offset,
                            std::span<char> buffer) {
  mount.handles.drain(node.ino);
  for (;;) {
    const Result<Inode> file = mount.share.inode(node.ino);
    AHEAD_TRY(file);
    if (file->content_version != node.program && is_open_to_somebody_shut_out(mount, node))
      return Error{ESTALE};
    Result<size_t> length = mount.share.client().read(*file, offset, buffer);
    if (length || length.error().code != ESTALE) return length;
  }
}

}  // namespace ahead::client::mount
