#include "client/daemon/walk_order.h"

#include <dirent.h>

#include <algorithm>
#include <array>

#include "wire/local/listing_order.h"

namespace ahead::client {
namespace {

struct Entry {
  uint64_t cookie = 0;
  std::string_view name;
  Ino ino{};
};

using Order = bool (*)(const Entry&, const Entry&);
constexpr std::array<Order, 3> kOrders = {
    [](const Entry& a, const Entry& b) { return a.cookie < b.cookie; },
    [](const Entry& a, const Entry& b) { return a.name < b.name; },
    [](const Entry& a, const Entry& b) { return a.ino < b.ino; }};

// The more of those just before `at` have been used, and the fewer of those just after, the better.
ptrdiff_t fit_of(Order order, std::vector<Entry>& entries, const Entry& at,
                 const std::function<bool(Ino)>& was_used) {
  constexpr ptrdiff_t kNearest = 8;
  const auto is_used = [&](const Entry& entry) {
    return entry.ino != at.ino && was_used(entry.ino);
  };
  const auto begin = entries.begin(), end = entries.end();
  const auto middle = std::partition(begin, end, [&](const Entry& one) { return order(one, at); });
  const auto first = middle - std::min(kNearest, middle - begin);
  const auto last = middle + std::min(kNearest + 1, end - middle);
  std::nth_element(begin, first, middle, order);
  std::nth_element(middle, last, end, order);
  return std::count_if(first, middle, is_used) - std::count_if(middle, last, is_used);
}

}  // namespace

WalkOrder::Sorted WalkOrder::sort(const Index& index, Entries wanted, Ino at,
                                  const std::function<bool(Ino)>& was_used) {
  std::vector<Entry> entries;
  index.for_each_name(wanted.folder, [&](const NameFact& name) {
    if ((name.type == DT_DIR) == wanted.are_folders)
      entries.push_back({cookie_of(name.name, kCookieSeed), name.name, name.ino});
  });
  std::optional<Entry> here;
  if (const auto found = std::ranges::find(entries, at, &Entry::ino); found != entries.end()) {
    here = *found;
    std::array<ptrdiff_t, kOrders.size()> fits{};
    std::ranges::transform(kOrders, fits.begin(),
                           [&](Order order) { return fit_of(order, entries, *here, was_used); });
    const auto best = std::ranges::max_element(fits);
    if (*best > fits[order_]) order_ = best - fits.begin();
  }
  std::ranges::sort(entries, kOrders[order_]);
  Sorted sorted;
  for (const Entry& entry : entries) {
    if (entry.ino != at)
      (here && kOrders[order_](entry, *here) ? sorted.earlier : sorted.later).push_back(entry.ino);
  }
  return sorted;
}

}  // namespace ahead::client
