#include "server/store/rewind.h"

#include "base/durable.h"
#include "server/store/database.h"

namespace ahead::server {

Status rewind_store(const std::string& folder, std::vector<std::string> keys,
                    const EarlierRows& earlier) {
  // By this mark, a store that has gone back is taken for damaged.
  AHEAD_TRY(remove_tree(folder + "/flushed"));
  AHEAD_TRY(sync_path(folder));
  const auto opened = Database::open(folder, 16 * kMiB);
  AHEAD_TRY(opened);
  Database& database = **opened;
  keys.emplace_back(progress_key());
  for (std::span<const std::string> left = keys; !left.empty();) {
    const auto values = earlier(left);
    AHEAD_TRY(values);
    if (values->empty() || values->size() > left.size()) return Error{EPROTO, "a malformed answer"};
    rocksdb::WriteBatch batch;
    for (const std::optional<std::string>& value : *values) {
      if (value) batch.Put(database.rows(), left.front(), *value);
      if (!value) batch.Delete(database.rows(), left.front());
      left = left.subspan(1);
    }
    AHEAD_TRY(database.write(batch));
  }
  return database.flush();
}

}  // namespace ahead::server
