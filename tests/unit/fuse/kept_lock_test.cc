#include "client/fuse/inode/kept_lock.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <random>

namespace ahead::client::mount {
namespace {

constexpr StreamId kMount{1}, kColleague{2};

bool play(std::vector<Lock>& locks, StreamId stream, const Mutation& request) {
  const Lock wanted = lock_of({}, stream, request);
  if (request.mode == F_UNLCK) return unlock(locks, wanted), true;
  if (find_conflict(locks, wanted)) return false;
  return add_lock(locks, wanted), true;
}

// The same requests go through a mount that keeps a lock, and straight to a table of locks.
TEST(KeptLock, ChangesNoAnswer) {
  std::mt19937 random;
  std::vector<Lock> servers, plain;
  KeptLock kept;
  const auto give_back = [&] {
    const std::string steps = kept.giving_back(Ino::root).finish();
    for (StepReader reader(steps); const Step* step = reader.next();)
      EXPECT_TRUE(play(servers, kMount, std::get<Mutation>(*step)));
    kept.end();
  };
  int granted_here = 0;
  for (Time now = 0; now < 2000 * kSecond; now += Time(random() % 100) * kMillisecond) {
    constexpr uint32_t kModes[] = {F_RDLCK, F_WRLCK, F_UNLCK, F_UNLCK};
    Mutation request{
        .verb = Verb::lock, .ino = Ino::root, .mode = kModes[random() % 4], .owner = random() % 2};
    if (request.mode != F_UNLCK || random() % 4 == 0)
      request.offset = random() % 6, request.length = random() % 3;
    const StreamId stream = random() % 8 == 0 ? kColleague : kMount;
    if (stream == kMount && !kept.covers(request, now) &&
        (kept.is_held() || !holds_any(servers, kMount))) {
      const Mutation renewal = kept.renewal(request);
      play(servers, kMount, renewal) ? kept.note_renewed(renewal, now) : give_back();
    }
    const bool is_here = stream == kMount && kept.covers(request, now);
    if (const auto held = find_conflict(servers, lock_of({}, stream, request));
        !is_here && held && is_kept(*held))
      give_back();
    ASSERT_EQ(is_here ? kept.grant(request) : play(servers, stream, request),
              play(plain, stream, request));
    granted_here += int{is_here};
  }
  EXPECT_GT(granted_here, 1000);
}

}  // namespace
}  // namespace ahead::client::mount
