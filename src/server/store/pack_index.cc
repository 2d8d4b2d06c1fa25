#include "server/store/pack_index.h"

#include "server/store/database.h"

namespace ahead::server {

Status PackIndex::fill(const State& state, const std::map<PackId, uint64_t>& from,
                       const std::function<bool()>& gives_up) {
  state.scan(prefix_of(Table::chunks), {}, [&](std::string_view key, std::string_view value) {
    const std::optional<Place> place = place_in(value);
    const auto pack = place ? from.find(place->pack) : from.end();
    if (pack != from.end() && place->offset >= pack->second) chunks_.add({hash_of(key), *place});
    return !gives_up();
  });
  if (gives_up()) return Error{ECANCELED, "stopped"};
  chunks_.rewind();
  return chunks_.status();
}

Result<std::vector<PackedChunk>> PackIndex::take(PackId pack) {
  std::vector<PackedChunk> found;
  for (; chunks_.front() && chunks_.front()->place.pack <= pack; chunks_.pop()) {
    if (chunks_.front()->place.pack == pack) found.push_back(*chunks_.front());
  }
  AHEAD_TRY(chunks_.status());
  return found;
}

std::string stored_bytes_of(const Store& store, const Hash& hash) {
  Result<Assembled> chunk = store.database().assemble(hash);
  if (!chunk) return {};
  chunk->bytes.resize(without_trailing_zeros(chunk->bytes).size());
  return std::move(chunk->bytes);
}

}  // namespace ahead::server
