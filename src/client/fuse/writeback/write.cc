#include "client/fuse/writeback/write.h"

#include "fs/mutation.h"

namespace ahead::client::mount {

bool UnfinishedCall::is_continued_by(const Write& write,
                                     const std::optional<WriteCall>& call) const {
  if (is_unseen_ && !write.append) return false;
  // If we have merely failed to look, the call is taken to be the same.
  return left_ >= write.data.size() && thread_ == write.thread && (!call || call == seen_) &&
         (write.append || offset_ == write.offset);
}

uint32_t UnfinishedCall::advance(const Write& write, const std::optional<WriteCall>& call) {
  // The pages of a mapping may come in the middle of a call, which keeps the file.
  if (write.thread == 0) return left_ > 0 ? Mutation::kContinues | Mutation::kUnfinished : 0u;
  const bool continues = is_continued_by(write, call);
  const bool is_known = continues || (call && call->bytes >= write.data.size());
  if (!continues) {
    thread_ = write.thread;
    seen_ = call;
    is_unseen_ = !is_known && write.append;
    left_ = is_known ? call->bytes : is_unseen_ ? UINT64_MAX : 0;
  }
  offset_ = write.end();
  if (is_known) left_ -= write.data.size();
  return (continues ? Mutation::kContinues : 0u) | (left_ > 0 ? Mutation::kUnfinished : 0u);
}

}  // namespace ahead::client::mount
