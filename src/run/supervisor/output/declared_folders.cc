#include "run/supervisor/output/declared_folders.h"

#include <fcntl.h>

#include <filesystem>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

using Claim = DeclaredClaim::State;

void enter(Claim state) {
  const JobLock lock;
  job().local.declared.state = state;
  // A change of names that was planned as a private one starts over.
  job().local.folders_changed++;
  job().journal.progress.notify();
}

Result<std::string> prepare_folder(std::string path, const MountEntry& mount) {
  const char* home = std::getenv("HOME");
  if (home && (path == "~" || path.starts_with("~/"))) path.replace(0, 1, home);
  const auto refusal = [&](const std::string& why) {
    return Error{EINVAL, path + " cannot be private: " + why};
  };
  const Error on_the_share{EREMOTE, refusal("it is on the share").message};
  std::error_code error;
  const std::string real =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  if (error) return refusal(error.message());
  if (is_within(real, mount.point)) return on_the_share;
  if (real == "/" || is_within(mount.point, real)) return refusal("it holds the share");
  std::filesystem::create_directories(real, error);
  struct stat status;
  if (::stat(real.c_str(), &status) < 0) return refusal(error.message());
  if (!S_ISDIR(status.st_mode)) return refusal("it is not a folder");
  if (status.st_dev == mount.device) return on_the_share;
  if (::access(real.c_str(), R_OK | W_OK | X_OK) < 0) return refusal(std::strerror(errno));
  return real.ends_with('/') ? real.substr(0, real.size() - 1) : real;
}

}  // namespace

Result<std::vector<std::string>> find_declared_folders(const JobOptions& options,
                                                       const JobClient& client) {
  std::vector<std::string> found;
  size_t bytes = 0;
  for (const auto* list : {&options.private_folders, &client.welcome.private_folders}) {
    for (const std::string& path : *list) {
      auto real = prepare_folder(path, client.mount);
      if (!real && list == &client.welcome.private_folders) {
        // On a shared host, "~/.cache/ccache" is on the share for some users, and needs no setting.
        if (real.error().code == EREMOTE) continue;
        return Error{EINVAL,
                     real.error().message + " (see private_folders in the client's configuration)"};
      }
      AHEAD_TRY(real);
      if ((bytes += real->size() + 1) >= kMaxPath) return Error{E2BIG, "too many private folders"};
      if (std::ranges::count(found, *real) == 0) found.push_back(std::move(*real));
    }
  }
  return found;
}

DeclaredFolders::DeclaredFolders(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    auto folder = open_file(path, O_RDONLY | O_DIRECTORY);
    if (!folder) abandon_job(folder.error().message);
    folders_.push_back(std::move(*folder));
  }
}

void DeclaredFolders::set(Byte byte, bool is_held) {
  struct flock range {
    .l_type = static_cast<short>(is_held ? F_RDLCK : F_UNLCK), .l_start = static_cast<off_t>(byte),
    .l_len = 1
  };
  for (const Fd& folder : folders_) ::fcntl(folder.get(), F_OFD_SETLK, &range);
}

// Where locks do not work, nobody can be sure to be alone.
bool DeclaredFolders::has_another(Byte byte) const {
  return std::ranges::any_of(folders_, [byte](const Fd& folder) {
    struct flock range {
      .l_type = F_WRLCK, .l_start = static_cast<off_t>(byte), .l_len = 1
    };
    return ::fcntl(folder.get(), F_OFD_GETLK, &range) < 0 ? byte == Byte::present
                                                          : range.l_type != F_UNLCK;
  });
}

bool DeclaredFolders::try_to_be_alone() {
  set(Byte::alone, true);
  const bool is_alone = !has_another(Byte::present);
  if (!is_alone) set(Byte::alone, false);
  return is_alone;
}

bool DeclaredFolders::is_changing() const {
  return giving_way_after_ || job().local.declared.state == Claim::wanted;
}

void DeclaredFolders::advance(Time now) {
  if (giving_way_after_ && giving_way_after_ <= job().journal.released) {
    set(Byte::alone, false);
    giving_way_after_ = 0;
  }
  if (job().local.declared.state != Claim::wanted) return;
  set(Byte::present, true);
  if (!has_another(Byte::alone)) {
    waiting_since_ = 0;
    return enter(try_to_be_alone() ? Claim::exclusive : Claim::shared);
  }
  if (waiting_since_ == 0) waiting_since_ = now;
  if (now - waiting_since_ > 2 * kSecond && !std::exchange(has_told_user_, true))
    tell_user("waiting for another job that has a private folder of this one's");
}

void DeclaredFolders::review() {
  DeclaredClaim& claim = job().local.declared;
  const Claim state = claim.state;
  if (state == Claim::idle || is_changing()) return;
  if (!claim.was_used.exchange(false)) {
    const JobLock lock;
    if (job().journal.last_local <= job().journal.released && job().local_locks.empty()) {
      // A process notes its use and then reads the state, so one of us sees the other.
      claim.state = Claim::idle;
      if (claim.was_used) claim.state = state;
    }
  }
  if (claim.state == Claim::idle || claim.state == Claim::wanted) {
    set(Byte::alone, false), set(Byte::present, false);
  } else if (state == Claim::shared) {
    if (try_to_be_alone()) enter(Claim::exclusive);
  } else if (has_another(Byte::present)) {
    enter(Claim::shared);
    const JobLock lock;
    giving_way_after_ = job().journal.close_batch().at;
    job().journal.ask_to_close_batch(Journal::Urgency::due);  // which has it sent
  }
}

}  // namespace ahead::run
