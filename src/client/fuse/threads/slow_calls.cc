#include "client/fuse/threads/slow_calls.h"

#include <linux/fuse.h>

#include <algorithm>

#include "base/log.h"
#include "base/proc.h"
#include "client/fuse/kernel/nodes.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;
using Kind = MountWait::Kind;

constexpr auto kSlow = 10ms;
constexpr auto kForgottenAfter = 60s;
constexpr size_t kMostSumsOfUser = 64, kMostShown = 8;

Kind kind_of(uint32_t opcode) {
  switch (opcode) {
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_ACCESS:
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_READDIR:
    case FUSE_READLINK:
    case FUSE_GETXATTR:
    case FUSE_LISTXATTR:
    case FUSE_STATFS:
      return Kind::look;
    case FUSE_READ:
    case FUSE_LSEEK:
      return Kind::read;
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return Kind::lock;
    default:
      return Kind::change;
  }
}

std::string program_of(pid_t thread) {
  // An IDE's threads have names of their own.
  const auto name = read_file(concat("/proc/", status_number_of(thread, "Tgid"), "/comm"));
  return name ? name->substr(0, name->size() - 1) : "(ended)";
}

}  // namespace

bool SlowCalls::is_slow(const RequestQueue::Entry& request) {
  return request.lane.kind != RequestQueue::Kind::own && request.node != kByInodeNode &&
         request.thread != 0 && Clock::now() - request.arrived >= kSlow;
}

void SlowCalls::add(Sums& sums, const RequestQueue::Entry& request, const std::string& program) {
  static const std::string own = program_of(::getpid());
  if (program == own) return;
  const uint64_t user = request.lane.user;
  const Kind kind = kind_of(request.opcode);
  const Clock::time_point now = Clock::now();
  Sum& sum = sums[{user, program, kind}];
  if (now - sum.last_end > kForgottenAfter) sum = {};
  sum.last_end = now;
  MountWait& wait = sum.shown.wait;
  wait.calls++;
  wait.time += (now - request.arrived) / 1ns;
  if (now - request.arrived > sum.longest) {
    sum.longest = now - request.arrived;
    sum.shown.ino = ino_of(request.node);
    std::tie(wait.program, wait.kind, wait.file) = std::tie(program, kind, request.name);
  }
  const std::ranges::subrange own_sums(sums.lower_bound({user, "", {}}),
                                       sums.lower_bound({user + 1, "", {}}));
  const auto last_end = [](const auto& one) { return one.second.last_end; };
  if (size_t(std::ranges::distance(own_sums)) > kMostSumsOfUser)
    sums.erase(std::ranges::min_element(own_sums, {}, last_end));
}

void SlowCalls::note_end(const RequestQueue::Entry& request) {
  const std::string program = program_of(request.thread);
  const MutexLock lock(mutex_);
  add(ended_, request, program);
}

std::vector<UnplacedWait> SlowCalls::report(uid_t user,
                                            std::span<const RequestQueue::Entry> waiting) {
  std::vector<UnplacedWait> shown;
  const auto show = [&](const Sums& sums, bool is_over) {
    const auto first = std::ssize(shown);
    for (const auto& [key, sum] : sums) {
      if (std::get<0>(key) == user && Clock::now() - sum.last_end < kForgottenAfter)
        shown.emplace_back(sum.shown).wait.is_over = is_over;
    }
    std::sort(shown.begin() + first, shown.end(),
              [](const auto& a, const auto& b) { return a.wait.time > b.wait.time; });
    shown.resize(std::min(shown.size(), first + kMostShown));
  };
  Sums unended;
  for (const RequestQueue::Entry& request : waiting)
    add(unended, request, program_of(request.thread));
  show(unended, false);
  const MutexLock lock(mutex_);
  show(ended_, true);
  return shown;
}

}  // namespace ahead::client::mount
