#include "server/cluster/etcd/tip.h"

#include <algorithm>

#include "base/durable.h"
#include "server/cluster/etcd/client.h"
#include "server/cluster/etcd/wal.h"

namespace ahead::server::etcd {
namespace {

void advance(Tip& tip, const std::string& path) {
  std::ignore = read_wal_file(path, [&](const api::WalRecord& record) {
    if (api::WalEntry entry;
        record.type() == record.ENTRY && entry.ParseFromString(record.data())) {
      tip = {entry.term(), entry.index()};
    }
    if (api::WalSnapshot snapshot;
        record.type() == record.SNAPSHOT && snapshot.ParseFromString(record.data())) {
      tip = std::max(tip, Tip{snapshot.term(), snapshot.index()});
    }
  });
}

}  // namespace

Tip read_tip(const std::string& folder) {
  const std::string logs = folder + "/member/wal/";
  auto names = list_folder(logs);
  if (!names) return {};
  std::erase_if(*names, [](const std::string& name) { return !name.ends_with(".wal"); });
  std::ranges::sort(*names);
  // The newest file may have no entries yet.
  if (names->size() > 2) names->erase(names->begin(), names->end() - 2);
  Tip tip;
  for (const std::string& name : *names) advance(tip, logs + name);
  return tip;
}

}  // namespace ahead::server::etcd
