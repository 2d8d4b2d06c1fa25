#include "server/cluster/own_log.h"

#include <algorithm>
#include <random>

#include "base/durable.h"
#include "base/fd.h"
#include "server/cluster/checksum.h"
#include "server/cluster/peers/config.h"
#include "server/log/saved_mark.h"

namespace ahead::server::cluster {
namespace {

enum class LogId : uint64_t { none = 0 };

constexpr char kOwnLogFile[] = "/store/own-log", kIdFile[] = "/log/id";

struct OwnLog {
  LogId id{};                        // none in a store that has yet to claim one
  std::optional<Position> whole_at;  // none from a start until a clean stop
  std::vector<LogId> former;         // of which the store has every entry

  AHEAD_FIELDS(id, whole_at, former)
};

template <class T>
Result<T> read_if_there(const std::string& path) {
  const auto bytes = read_file(path);
  if (!bytes && bytes.error().code == ENOENT) return T{};
  AHEAD_TRY(bytes);
  return decode_checksummed<T>(*bytes, path);
}

Result<bool> has_name(const std::string& folder, bool (*matches)(const std::string&)) {
  const auto names = list_folder(folder);
  if (!names && names.error().code == ENOENT) return false;
  AHEAD_TRY(names);
  return std::ranges::any_of(*names, matches);
}

}  // namespace

Status claim_log(const std::string& data, Position applied) {
  OwnLog own;
  LogId id{};
  bool has_segments = false, may_lose = false, has_run = false;
  AHEAD_TRY(assign(own, read_if_there<OwnLog>(data + kOwnLogFile)));
  AHEAD_TRY(assign(id, read_if_there<LogId>(data + kIdFile)));
  AHEAD_TRY(assign(has_segments,
                   has_name(data + "/log", [](auto& name) { return name.ends_with(".log"); })));
  AHEAD_TRY(assign(may_lose, has_name(data, [](auto& name) { return name == kLogIsLostFile; })));
  AHEAD_TRY(assign(has_run, has_name(data, [](auto& name) { return name == "epoch"; })));

  // An earlier release did not note how it had stopped. A store that was moved alone has no epoch.
  const bool is_unclaimed = own.id == LogId::none;
  const bool is_whole = is_unclaimed ? !has_run || applied == 0 : own.whole_at == applied;
  const bool is_own = is_unclaimed ? has_segments : id == own.id;
  const bool is_harmless = !has_segments || std::ranges::count(own.former, id) > 0;
  if (!is_own && !is_harmless) {
    return Error{EINVAL,
                 concat(data, "/log is not the log of ", data,
                        "/store: are the right disks mounted? See docs/operate/recovery.md")};
  }
  if (!is_own && !is_whole && !may_lose) {
    return Error{ENOENT, concat(data,
                                "/log lacks the log that has the last saved writes: is its disk "
                                "mounted? To go on without them, create the file '",
                                kLogIsLostFile, "' in ", data)};
  }
  if (!is_own && is_whole && !is_unclaimed) own.former.push_back(own.id);
  if (id == LogId::none) {
    std::random_device random;
    id = LogId{uint64_t{random()} << 32 | random() | 1};
    AHEAD_TRY(make_folder(data + "/log"));
    AHEAD_TRY(replace_file(data + kIdFile, encode_checksummed(id)));
  }
  std::erase(own.former, id);
  AHEAD_TRY(replace_file(data + kOwnLogFile, encode_checksummed(OwnLog{id, {}, own.former})));
  return remove_tree(data + "/" + kLogIsLostFile);
}

Status part_from_log(const std::string& data, Position applied) {
  // It may have been stopped before it had played all of the log.
  const auto saved = SavedMark::read(data + "/log/saved");
  AHEAD_TRY(saved);
  if (applied < *saved) return Error{EIO, data + "/store lacks some entries of its log"};
  auto own = read_if_there<OwnLog>(data + kOwnLogFile);
  AHEAD_TRY(own);
  own->whole_at = applied;
  return replace_file(data + kOwnLogFile, encode_checksummed(*own));
}

Status forget_log(const std::string& data) {
  AHEAD_TRY(remove_tree(data + "/epoch"));
  return remove_tree(data + kOwnLogFile);
}

}  // namespace ahead::server::cluster
