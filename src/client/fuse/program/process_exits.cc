#include "client/fuse/program/process_exits.h"

namespace ahead::client::mount {

void ProcessExits::ask(fuse_req_t request, uint64_t owner, uint64_t ticket, ExitRequest asked) {
  ExitTable::Sender* const sender = table_.find(ticket);
  if (!sender) return void(fuse_reply_err(request, ESRCH));
  const ProcessId process{ticket, pid_t(asked.real_pid)};
  switch (asked.verb) {
    case ExitRequest::hold:
      holds_[owner] = {ticket, asked};
      break;
    case ExitRequest::await_death:
    case ExitRequest::take_death:
      if (const Listener listener{request, ticket, asked.verb == ExitRequest::await_death};
          !try_to_answer(listener))
        listeners_.push_back(listener);
      return;
    case ExitRequest::let_go:
      mark(process, Closing::State::free);
      break;
    case ExitRequest::fence:
      sender->is_fenced = true;
      mark(process, Closing::State::fenced);
      break;
    case ExitRequest::lift_fence:
      sender->is_fenced = false;
      break;
  }
  fuse_reply_buf(request, nullptr, 0);
}

void ProcessExits::mark(ProcessId process, Closing::State state) {
  for (auto [at, end] = closings_.equal_range(process); at != end; ++at) {
    at->second.state = state;
    tell_nobody_of(at->second);
  }
}

void ProcessExits::tell_nobody_of(Closing& closing) {
  if (closing.untold) untold_.erase(*std::exchange(closing.untold, {}));
}

void ProcessExits::close(fuse_req_t request, uint64_t owner) {
  const auto held = holds_.extract(owner);
  if (!held) return void(fuse_reply_err(request, 0));
  // Only a job that lies has many processes with one pid.
  constexpr size_t kMostWithOnePid = 64;
  const Hold& hold = held.mapped();
  const ProcessId process{hold.ticket, pid_t(hold.process.real_pid)};
  if (closings_.count(process) == kMostWithOnePid) return void(fuse_reply_err(request, EAGAIN));
  Closing& closing = closings_.emplace(process, Closing{hold, request})->second;
  closing.untold = untold_.emplace(hold.ticket, &closing);
}

bool ProcessExits::advance() {
  for (auto at = closings_.begin(); at != closings_.end();)
    at = try_to_answer(at->second) ? closings_.erase(at) : std::next(at);
  listeners_.remove_if([this](const Listener& one) { return try_to_answer(one); });
  return !closings_.empty();
}

bool ProcessExits::try_to_answer(Closing& closing) {
  const ExitTable::Sender* const sender = table_.find(closing.ticket);
  const bool may_go = !sender || closing.state == Closing::State::free ||
                      ((closing.state == Closing::State::fenced || sender->has_ended) &&
                       sender->quiet_at.load() <= Clock::now());
  if (may_go) tell_nobody_of(closing);
  return may_go && (fuse_reply_err(closing.request, 0), true);
}

bool ProcessExits::try_to_answer(const Listener& listener) {
  const ExitTable::Sender* const sender = table_.find(listener.ticket);
  if (!sender || sender->has_ended) return fuse_reply_err(listener.request, ESRCH), true;
  // A supervisor that is ending waits for this answer too.
  if (fuse_req_interrupted(listener.request)) return fuse_reply_err(listener.request, EINTR), true;
  if (const auto oldest = untold_.lower_bound(listener.ticket);
      oldest != untold_.end() && oldest->first == listener.ticket) {
    Closing& closing = *oldest->second;
    tell_nobody_of(closing);
    fuse_reply_buf(listener.request, reinterpret_cast<const char*>(&closing.process),
                   sizeof closing.process);
    return true;
  }
  return !listener.sleeps && (fuse_reply_buf(listener.request, nullptr, 0), true);
}

}  // namespace ahead::client::mount
