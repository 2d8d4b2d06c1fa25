#include "server/cluster/etcd/output.h"

#include <sys/socket.h>
#include <unistd.h>

#include "base/limits.h"

namespace ahead::server::etcd {
namespace {

constexpr size_t kMostHeldBytes = 256 * kKiB;

// Where etcd panics on purpose, as when a removed member is asked for its status, it logs that
// first.
bool begins_trace(std::string_view line) {
  return line.starts_with("panic: ") || line.starts_with(R"({"level":"panic")");
}

}  // namespace

Result<std::unique_ptr<Output>> Output::open() {
  int ends[2];
  while (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) {
    if (!has_waited_for_descriptor(errno)) return system_error("starting etcd");
  }
  return std::unique_ptr<Output>(new Output(Fd(ends[0]), Fd(ends[1])));
}

Output::Output(Fd ours, Fd theirs)
    : ours_(std::move(ours)), theirs_(std::move(theirs)), copier_([this] { copy(); }) {}

std::string Output::finish() {
  ::shutdown(theirs_.get(), SHUT_WR);  // which also ends it for any child that the member has left
  if (copier_.joinable()) copier_.join();
  return std::exchange(trace_, {});
}

void Output::copy() {
  std::string line;
  const auto pass_on = [&] {
    if (trace_.empty() && !begins_trace(line))
      std::ignore = write_all(STDERR_FILENO, line);
    else if (trace_.size() < kMostHeldBytes)
      trace_ += line;
    line.clear();
  };
  char bytes[4 * kKiB];
  for (ssize_t got; (got = ::read(ours_.get(), bytes, sizeof bytes)) != 0;) {
    if (got < 0 && errno != EINTR) break;
    for (ssize_t i = 0; i < got; i++) {
      line += bytes[i];
      if (bytes[i] == '\n' || line.size() == kMostHeldBytes) pass_on();
    }
  }
  pass_on();
}

}  // namespace ahead::server::etcd
