#include "server/sequencer/long_writes.h"

namespace ahead::server {
namespace {

// A waiter that has not asked again for this long is passed over.
constexpr Time kTurnKeptFor = kSecond;

}  // namespace

int LongWrites::admit(const Caller& caller, StreamId stream, const Mutation& mutation,
                      bool is_first) {
  const InodeRow& file = *state_.find(mutation.ino);
  const bool is_unfinished = mutation.has(Mutation::kUnfinished);

  if (file.writer != stream) {
    if (const StreamRow* const own = is_unfinished || mutation.has(Mutation::kContinues)
                                         ? state_.find(stream_key(stream))
                                         : nullptr;
        own && own->interrupted == mutation.ino) {
      if (mutation.has(Mutation::kContinues)) return EIO;
      state_.change(stream_key(stream))->interrupted = Ino::none;
    }
    const StreamRow* const writer =
        file.writer == StreamId{} ? nullptr : state_.find(stream_key(file.writer));
    // Only a job names an author, and only a job can finish a write on another stream.
    if (mutation.has(Mutation::kContinues) && mutation.author != 0) {
      const bool takes_over = file.writer != StreamId{} &&
                              (!writer || (writer->fenced && writer->uid == caller.user.uid));
      if (!takes_over) return EIO;
    } else if (writer) {
      if (wait_for_writer(file, stream)) return kDeferred;
      state_.change(stream_key(file.writer))->interrupted = mutation.ino;
    }
    // A batch that has just finished one write must pass, since the others are waiting for that.
    if (is_first && is_anothers_turn(stream, mutation)) return kDeferred;
  }

  const StreamId writer = is_unfinished ? stream : StreamId{};
  if (file.writer != writer) state_.change(inode_key(mutation.ino))->writer = writer;
  return 0;
}

bool LongWrites::wait_for_writer(const InodeRow& file, StreamId waiter) {
  const auto [found, is_new] = contests_.try_emplace(file.inode.ino);
  Contest& contest = found->second;
  if (is_new || contest.version != file.inode.content_version) {
    contest.version = file.inode.content_version;
    contest.since = now_;
  }
  if (is_new || contest.next == waiter || now_ - contest.next_asked > kTurnKeptFor) {
    contest.next = waiter;
    contest.next_asked = now_;
  }
  return now_ - contest.since < kLongWritePatienceNanoseconds;
}

// `dd bs=4M` has its next write on the way before the last is finished, and would starve others.
bool LongWrites::is_anothers_turn(StreamId stream, const Mutation& mutation) {
  const auto found = contests_.find(mutation.ino);
  if (found == contests_.end()) return false;
  Contest& contest = found->second;
  if (contest.next == stream) contest.next_asked = now_ - kTurnKeptFor - 1;
  return mutation.has(Mutation::kUnfinished) && !mutation.has(Mutation::kContinues) &&
         now_ - contest.next_asked <= kTurnKeptFor;
}

void LongWrites::tick(Time now) {
  now_ = now;
  absl::erase_if(contests_, [now](const auto& item) {
    return now - item.second.next_asked > 2 * kLongWritePatienceNanoseconds;
  });
}

}  // namespace ahead::server
