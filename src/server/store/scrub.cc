#include "server/store/scrub.h"

#include <random>

#include "server/store/pace.h"
#include "wire/net/parallel.h"

namespace ahead::server {

Result<uint64_t> scrub(Store& store, double bytes_per_second, const std::atomic<bool>& stop,
                       const std::set<PackId>& only) {
  constexpr size_t kSortedAtOnce = 1 << 16;
  // Each chunk of a damaged pack may have to come from a peer, so those are read side by side.
  const size_t at_once = only.empty() ? 1 : 16;
  Pace pace(bytes_per_second, stop);
  uint64_t checked = 0;
  const std::string all = prefix_of(Table::chunks);
  // It begins anywhere and goes round, or a server that is often restarted would never reach the
  // end.
  const std::string middle = all + static_cast<char>(std::random_device()());
  for (const auto& half : {std::pair(middle, prefix_of(Table::patches)), std::pair(all, middle)}) {
    for (std::string from = half.first; !from.empty();) {
      std::map<std::pair<PackId, uint64_t>, Hash> found;
      store.latest().scan(all, std::exchange(from, {}), [&](auto key, auto value) {
        if (key >= half.second || stop) return false;
        if (found.size() == kSortedAtOnce) {
          from = key;
        } else if (const auto place = place_in(value);
                   place && (only.empty() || only.contains(place->pack))) {
          found[{place->pack, place->offset}] = hash_of(key);
        }
        return from.empty();
      });
      for (auto next = found.begin(); next != found.end();) {
        std::vector<Hash> some;
        for (; next != found.end() && some.size() < at_once; ++next) some.push_back(next->second);
        std::atomic<uint64_t> read = 0;
        const auto inspect = [&](size_t i) {
          if (const Result<std::string> bytes = store.inspect(some[i])) read += bytes->size();
        };
        in_parallel(some.size(), inspect);
        checked += read;
        if (!pace.pay(read)) break;
      }
      if (!store.latest().sound()) return Error{EIO, "the store is damaged"};
      if (stop) return Error{ECANCELED, "stopped"};
    }
  }
  return checked;
}

}  // namespace ahead::server
