// Questions about a volume's quotas, from version 7 on. Each names the volume by its `root`.
// docs/operate/quotas.md says what is counted.
#pragma once

#include <optional>
#include <vector>

#include "wire/protocol/codec.h"

namespace ahead::inline wire {

// Whom a quota is for: a uid, or one of these.
enum class QuotaId : uint64_t {
  volume = uint64_t{1} << 32,
  each_user,  // has no usage. Its limit is for every user but root who has none of their own.
};

struct Quota {
  QuotaId id{};
  int64_t bytes = 0;
  int64_t files = 0;  // folders and symlinks too
  std::optional<uint64_t> limit;

  AHEAD_FIELDS(id, bytes, files, limit)
};

struct QuotaReport {
  // How often the volume's files have been counted. At 0, the usage leaves out those that were
  // there before version 7, and no limit can be set.
  uint64_t counts = 0;
  std::vector<Quota> quotas;

  AHEAD_FIELDS(counts, quotas)
};

// Answered with Reply::quotas. Only root is told of other users.
struct ListQuotas {
  Ino root{};

  AHEAD_FIELDS(root)
};

// Only for root. EAGAIN while QuotaReport::counts is 0.
struct SetQuota {
  Ino root{};
  QuotaId id{};
  std::optional<uint64_t> limit;

  AHEAD_FIELDS(root, id, limit)
};

// Only for root. Adds up every file at one moment, with Reply::findings for its progress. The last
// Reply has `quotas`: what must be added to the recorded usage to make it right.
struct CountUsage {
  Ino root{};

  AHEAD_FIELDS(root)
};

// Only for root. Adds what a CountUsage found, unless some count has been applied since.
struct CorrectUsage {
  Ino root{};
  QuotaReport corrections;

  AHEAD_FIELDS(root, corrections)
};

}  // namespace ahead::inline wire
