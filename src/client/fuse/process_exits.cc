#include "client/fuse/process_exits.h"

namespace ahead::client::mount {

void ProcessExits::ask(fuse_req_t request, uint64_t owner, uint64_t ticket, ExitRequest asked) {
  ExitTable::Sender* const sender = table_.find(ticket);
  if (!sender) return void(fuse_reply_err(request, ESRCH));
  const auto mark = [&](Closing::State state) {
    for (Closing& closing : closings_) {
      if (closing.ticket == ticket && closing.process.real_pid == asked.real_pid)
        closing.state = state;
    }
  };
  switch (asked.verb) {
    case ExitRequest::hold:
      holds_[owner] = {ticket, asked};
      break;
    case ExitRequest::await_death:
    case ExitRequest::take_death:
      return listeners_.push_back({request, ticket, asked.verb == ExitRequest::await_death});
    case ExitRequest::let_go:
      mark(Closing::State::free);
      break;
    case ExitRequest::fence:
      sender->is_fenced = true;
      mark(Closing::State::fenced);
      break;
    case ExitRequest::lift_fence:
      sender->is_fenced = false;
      break;
  }
  fuse_reply_buf(request, nullptr, 0);
}

void ProcessExits::close(fuse_req_t request, uint64_t owner) {
  const auto held = holds_.extract(owner);
  if (!held) return void(fuse_reply_err(request, 0));
  closings_.push_back({held.mapped(), request});
}

bool ProcessExits::advance() {
  closings_.remove_if([this](const Closing& one) { return try_to_answer(one); });
  listeners_.remove_if([this](const Listener& one) { return try_to_answer(one); });
  return !closings_.empty();
}

bool ProcessExits::try_to_answer(const Closing& closing) {
  const ExitTable::Sender* const sender = table_.find(closing.ticket);
  const bool may_go = !sender || closing.state == Closing::State::free ||
                      ((closing.state == Closing::State::fenced || sender->has_ended) &&
                       sender->quiet_at.load() <= Clock::now());
  return may_go && (fuse_reply_err(closing.request, 0), true);
}

bool ProcessExits::try_to_answer(const Listener& listener) {
  const ExitTable::Sender* const sender = table_.find(listener.ticket);
  if (!sender || sender->has_ended) return fuse_reply_err(listener.request, ESRCH), true;
  // A supervisor that is ending waits for this answer too.
  if (fuse_req_interrupted(listener.request)) return fuse_reply_err(listener.request, EINTR), true;
  for (Closing& closing : closings_) {
    if (closing.ticket != listener.ticket || closing.state != Closing::State::untold) continue;
    closing.state = Closing::State::told;
    fuse_reply_buf(listener.request, reinterpret_cast<const char*>(&closing.process),
                   sizeof closing.process);
    return true;
  }
  return !listener.sleeps && (fuse_reply_buf(listener.request, nullptr, 0), true);
}

}  // namespace ahead::client::mount
