#include "client/fuse/covered_files.h"

#include <filesystem>

#include "client/fuse/user_nodes.h"

namespace ahead::client::mount {
namespace {

// A bind mount's source must keep its user's own node, or it could not be written.
bool is_mount_target(Request& request, const std::string& name) {
  const std::optional<SystemCall>& call = request.walk().call();
  return call && !name.empty() && std::filesystem::path(call->mount_target).filename() == name &&
         (std::filesystem::path(call->mount_source).filename() != name ||
          call->mount_target.find(request.mount.self_access.mount_path()) != std::string::npos);
}

bool could_store(int rights) { return rights == (R_OK | W_OK) && MountState::can_map_direct_files; }

// Somebody who may only read a file must not be able to close it to its writers.
bool may_refuse_writers(const std::set<MountState*>& mounters, Ino file) {
  return std::ranges::any_of(mounters, [file](MountState* user) {
    const Result<Inode> now = user->share.inode(file, true);
    return now && (user->share.user().owns(*now) || user->share.user().may(W_OK, *now));
  });
}

bool is_still_in_call(pid_t thread, const std::string& registers) {
  if (thread == 0) return false;
  await_turn_of(thread, [] { return false; });  // one that runs shows no registers
  const std::optional<SystemCall> call = Caller(thread).system_call();
  return call && call->registers == registers;
}

}  // namespace

bool CoveredFiles::look_up(Request& request, const Inode& file) {
  const std::string name = request.walk().place_of(file.ino).name;
  const bool mounts = is_mount_target(request, name) && request.mount.share.user().may(R_OK, file);
  if (!mounts && !stays_covered(request, file.ino, name)) return false;
  const std::lock_guard lock(mutex_);
  Cover& cover = covers_[file.ino];
  cover.look_ups++;
  if (const std::optional<SystemCall>& call = request.walk().call(); call && mounts) {
    cover.name = name;
    cover.mounters.insert(&request.mount);
    cover.calls++;
    cover.thread = request.thread;
    cover.registers = call->registers;
  }
  return true;
}

void CoveredFiles::forget(Ino file, uint64_t times) {
  const std::lock_guard lock(mutex_);
  const auto known = covers_.find(file);
  if (known == covers_.end()) return;
  uint64_t& look_ups = known->second.look_ups;
  if ((look_ups -= std::min(times, look_ups)) == 0) covers_.erase(known);
}

Status CoveredFiles::admit_writer(Request& request, Ino file, int rights) {
  AHEAD_TRY(request.walk().settle());
  const auto runs_it = [file](MountState* user) { return user->handles.is_executed(file); };
  if (std::ranges::any_of(request.mount.all_users(), runs_it)) return Error{ETXTBSY};
  if (!could_store(rights)) return {};
  const Cover cover = cover_of(file);
  if (cover.mounters.empty() || may_refuse_writers(cover.mounters, file) ||
      has_mount_point_called(request.thread, cover.name))
    return Error{ETXTBSY};
  give_up(file, cover);
  return request.walk().start_again();
}

CoveredFiles::Cover CoveredFiles::cover_of(Ino file) {
  const std::lock_guard lock(mutex_);
  const auto known = covers_.find(file);
  return known == covers_.end() ? Cover{} : known->second;
}

bool CoveredFiles::stays_covered(Request& request, Ino file, const std::string& name) {
  const Cover cover = cover_of(file);
  if (cover.mounters.empty()) return false;
  const std::optional<SystemCall>& call = request.walk().call();
  if ((call && call->only_looks()) || has_mount_point_called(request.thread, name)) return true;
  // It could not be sent round again if this were its second walk.
  const bool needs_own_pages =
      call && could_store(call->opens_for) && !may_refuse_writers(cover.mounters, file);
  const bool is_being_made = is_still_in_call(cover.thread, cover.registers);
  if (const std::lock_guard lock(mutex_);
      !is_being_made && covers_.contains(file) && covers_[file].calls == cover.calls)
    covers_[file].thread = 0;
  if ((is_being_made || anybody_has_mount_point_called(request.mount.self_access.device(), name)) &&
      !needs_own_pages && !is_open_to_somebody_shut_out(request.mount, node_of(file)))
    return true;
  if (name == cover.name) give_up(file, cover);  // or else this may be another link to it
  return false;
}

void CoveredFiles::give_up(Ino file, const Cover& seen) {
  const std::lock_guard lock(mutex_);
  const auto known = covers_.find(file);
  if (known != covers_.end() && known->second.calls == seen.calls) known->second.mounters.clear();
}

}  // namespace ahead::client::mount
