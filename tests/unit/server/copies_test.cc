// Mutation::kCopies, of which `ahead clone` is made.
#include "base/log.h"
#include "server/rig.h"
#include "server/store/fsck.h"

namespace ahead::server {
namespace {

Mutation copy(Ino original, std::string_view name, Ino ino, uint32_t mode = S_IFREG | 0644) {
  Mutation mutation = create(Ino::root, name, ino, mode);
  mutation.flags = Mutation::kCopies;
  mutation.to_folder = original;
  return mutation;
}

struct Copies : Rig {
  Copies() { EXPECT_TRUE(passes(ann, {create(Ino::root, "file", file), append(file, written)})); }

  bool is_sound() {
    for (Fsck fsck(store->latest()); !fsck.done();) {
      if (!fsck.next().problems.empty()) return false;
    }
    return true;
  }

  const Ino file = ann.new_ino();
  std::string written = std::string(5000, 'x');
};

TEST_F(Copies, SmallWritesToEitherDoNotFreeWhatTheOtherHolds) {
  std::vector<std::pair<Ino, std::string>> copies;
  // A write in the same batch, after the copy, is the first that could merge its patch away.
  for (int round = 0; round < 60; round++) {
    const std::string line = concat(round);
    if (round % 7 == 6) copies.emplace_back(ann.new_ino(), written);
    ASSERT_TRUE(round % 7 == 6
                    ? passes(ann, {copy(file, line, copies.back().first), append(file, line)})
                    : passes(ann, {append(file, line)}));
    written += line;
  }
  ASSERT_TRUE(is_sound());
  for (const auto& [ino, bytes] : copies) EXPECT_EQ(content(ino), bytes);
}

TEST_F(Copies, NeedTheRightToReadAndCountAgainstQuotas) {
  const Ino vault = ann.new_ino(), inside = ann.new_ino();
  ASSERT_TRUE(passes(ann, {create(Ino::root, "vault", vault, S_IFDIR | 0700),
                           create(vault, "inside", inside), chmod(file, 0600)}));
  EXPECT_EQ(error_of(bob, copy(file, "stolen", bob.new_ino())), EACCES);
  EXPECT_EQ(error_of(bob, copy(inside, "stolen", bob.new_ino())), ESTALE);
  EXPECT_EQ(error_of(ann, copy(vault, "wrong", ann.new_ino())), EINVAL);
  EXPECT_FALSE(passes(ann, {append(file, "x"), copy(file, "unhashed", ann.new_ino())}));

  const auto used = [&] { return store->latest().get(usage_key(QuotaId::volume))->bytes; };
  const int64_t before = used();
  EXPECT_EQ(error_of(ann, copy(file, "own", ann.new_ino())), 0);
  EXPECT_EQ(used() - before, 5120);
}

}  // namespace
}  // namespace ahead::server
