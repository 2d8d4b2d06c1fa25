#include "run/supervisor/batches/rewrites.h"

#include <unordered_map>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

struct Rewrite {
  Version replaces = 0;
  std::string bytes;
};

bool changes_nothing(Ino ino, const Rewrite& rewrite, const CacheView& cache) {
  Inode inode;
  return cache.find_inode(ino, inode) && inode.content_version == rewrite.replaces &&
         inode.size == rewrite.bytes.size() && read_cached(cache, inode.content) == rewrite.bytes;
}

bool rewrites_change_nothing(const BatchRange& range, const CacheView& cache) {
  std::unordered_map<Ino, Rewrite> rewrites;
  bool are_plain = true;
  for_each_record(*range.after, *range.boundary, [&](Record& record) {
    const Change* change = record.as<Change>();
    if (!change || !change->mutation.changes_bytes()) return;
    const Mutation& mutation = change->mutation;
    if (const auto known = rewrites.find(mutation.ino); known != rewrites.end()) {
      std::string& bytes = known->second.bytes;
      are_plain &=
          mutation.verb == Verb::write && !change->appends && mutation.offset == bytes.size();
      if (are_plain) bytes += mutation.data;
    } else if (change->empties) {
      rewrites[mutation.ino].replaces = *change->empties;
    }
  });
  return are_plain && std::ranges::all_of(rewrites, [&](const auto& one) {
           return changes_nothing(one.first, one.second, cache);
         });
}

}  // namespace

Gate gate_of(const BatchRange& range, const CacheView& cache) {
  const Boundary& boundary = *range.boundary->as<Boundary>();
  Gate gate = boundary.gates.firm;
  if (boundary.gates.unless_rewritten.released && !rewrites_change_nothing(range, cache))
    gate.raise(boundary.gates.unless_rewritten);
  return gate;
}

}  // namespace ahead::run
