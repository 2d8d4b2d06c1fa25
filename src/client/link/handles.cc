#include "client/link/handles.h"

#include <utility>

namespace ahead::client {
namespace {

constexpr size_t kHandlesPerMessage = 10'000;

}  // namespace

bool PresentedHandles::could_help(Ino ino, const HandlesFor& handles_for) {
  if (ino == Ino::none || !handles_for || tried_.contains(ino)) return false;
  if (trying_.contains(ino)) return true;
  const std::vector<SignedHandle> handles = handles_for(ino);
  if (handles.empty()) return false;
  trying_.insert(ino);
  for (const SignedHandle& handle : handles) {
    if (handle.ino == ino) {
      unsent_.push_back(handle);
    } else if (covered_.insert(handle.ino).second) {
      unsent_above_.push_back(handle);
    }
  }
  return true;
}

std::vector<PresentHandles> PresentedHandles::take() {
  // A server remembers only the latest kMaxHandles. When a whole build is refused for want of one
  // unlisted folder, that folder must come last, and whatever was pushed out gets another try.
  unsent_.insert(unsent_.end(), unsent_above_.rbegin(), unsent_above_.rend());
  unsent_above_.clear();
  if (unsent_.size() > kMaxHandles && !std::exchange(overflowed_, true)) trying_.clear();

  std::vector<PresentHandles> messages;
  for (const SignedHandle& handle : std::exchange(unsent_, {})) {
    if (messages.empty() || messages.back().handles.size() == kHandlesPerMessage) {
      messages.emplace_back();
    }
    messages.back().handles.push_back(handle);
  }
  tried_.merge(trying_);
  covered_.clear();
  return messages;
}

Request::Question narrowed_to(Request::Question question, std::vector<Ino> inos) {
  if (auto* const inodes = std::get_if<FetchInodes>(&question)) {
    inodes->inos = std::move(inos);
  } else if (auto* const tree = std::get_if<FetchTree>(&question)) {
    tree->folders = std::move(inos);
  }
  return question;
}

}  // namespace ahead::client
