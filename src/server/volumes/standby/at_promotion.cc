#include "server/volumes/standby/at_promotion.h"

#include "base/fd.h"
#include "server/cluster/checksum.h"
#include "server/cluster/peers.h"
#include "server/frontend/kept_log.h"
#include "server/volumes/standby/folders.h"

namespace ahead::server::volumes::standby {
namespace {

using namespace std::chrono_literals;
using namespace cluster;

// The standby has a complete cut once most of its servers are back. The others may be slower.
constexpr auto kForStragglers = 10min;

// Before users would be short of it.
bool needs_room(const std::string& folder) {
  const DiskRoom room = DiskRoom::at(folder);
  return room.for_users() < room.reserve;
}

}  // namespace

Status AtPromotion::keep(const std::string& data, VolumeId volume, Store& store,
                         const std::string& entry) {
  const std::string folder = folder_for(data, kAtPromotion, volume);
  AHEAD_TRY(remove_tree(folder));
  return make_whole_folder(folder, [&](const std::string& draft) {
    const Status made = store.checkpoint(draft + "/store");
    return made && !entry.empty() ? replace_file(draft + "/entry", encode_checksummed(entry))
                                  : made;
  });
}

// A borrower checks a store's point, so half a store must not open.
Status AtPromotion::remove_all(const std::string& data) {
  const auto volumes = volumes_with(data, kAtPromotion);
  AHEAD_TRY(volumes);
  for (const VolumeId volume : *volumes) {
    AHEAD_TRY(remove_tree(folder_for(data, kAtPromotion, volume) + "/store/CURRENT"));
    AHEAD_TRY(remove_tree(folder_for(data, kAtPromotion, volume)));
  }
  return {};
}

void AtPromotion::tidy(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "at-promotion");
  if (const auto kept = volumes_with(data_, kAtPromotion); kept && kept->empty()) return;
  for (Clock::time_point needed_at = Clock::now(); Clock::now() < needed_at + kForStragglers;) {
    if (!rest(stop, 500ms)) return;
    const auto table = directory_.table();
    if (table->site() > 0 && !awaits_former_site(*table)) break;
    if (needs_room(data_) || needs_room(data_ + "/volumes")) break;
    if (directory_.at_standby(VolumeId::root).value_or(Directory::AtStandby{}).time == 0)
      needed_at = Clock::now();
  }
  const std::lock_guard lock(mutex_);
  last_opened_ = {};
  log_info("removing the stores that it had kept for the old site's return");
  if (const Status removed = remove_all(data_); !removed) log_warning(removed.error().message);
}

Result<std::shared_ptr<Store>> AtPromotion::open(VolumeId volume) {
  const std::lock_guard lock(mutex_);
  if (last_opened_.first == volume && last_opened_.second) return last_opened_.second;
  const std::string folder = folder_for(data_, kAtPromotion, volume) + "/store";
  if (!exists(folder + "/CURRENT")) return Error{ENOENT, "it has not kept the promotion's cut"};
  auto store = Store::open_to_read(folder);
  AHEAD_TRY(store);
  last_opened_ = {volume, std::move(*store)};
  return last_opened_.second;
}

Result<GetRowsAtCut::Answer> AtPromotion::rows(const GetRowsAtCut& ask) {
  const auto store = open(ask.cut.volume);
  AHEAD_TRY(store);
  if ((*store)->point() != ask.cut.point) return Error{ENOENT, "it has kept another cut"};
  GetRowsAtCut::Answer values;
  for (size_t bytes = 0; values.size() < ask.keys.size() && bytes < kBatchTargetBytes;) {
    const std::string& key = ask.keys[values.size()];
    if (key.empty() || holds_content(table_of(key))) return Error{EINVAL, "a malformed request"};
    const auto& value = values.emplace_back((*store)->latest().read(key));
    bytes += value ? value->size() : 0;
  }
  if (!(*store)->latest().sound()) return Error{ENOENT, "its copy of the cut is damaged"};
  return values;
}

Result<std::string> AtPromotion::chunk(VolumeId volume, const Hash& hash) {
  const auto store = open(volume);
  AHEAD_TRY(store);
  if (auto chunk = (*store)->sound_chunk(hash)) return std::move(chunk->bytes);
  return Error{ENOENT, "it has no sound copy of the chunk"};
}

std::optional<std::string> AtPromotion::entry_after(VolumeId volume, Position position) const {
  const auto table = directory_.table();
  if (volume != VolumeId::root || table->site() == 0) return std::nullopt;
  const Promotion& promotion = *table->sites->promotion;
  if (!promotion.has(volume, position) || promotion.has(volume, position + 1)) return std::nullopt;
  const auto bytes = read_file(folder_for(data_, kAtPromotion, volume) + "/entry");
  auto entry = bytes ? decode_checksummed<std::string>(*bytes, "") : bytes.error();
  return entry ? std::optional(std::move(*entry)) : std::nullopt;
}

}  // namespace ahead::server::volumes::standby
