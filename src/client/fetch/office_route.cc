#include "client/fetch/office_route.h"

#include <algorithm>

#include "client/office/encryption.h"
#include "fs/blocks.h"
#include "fs/content/walk.h"
#include "wire/content/bundle.h"

namespace ahead::client {
namespace {

using Answers = std::vector<office::OfficeLink::Answer>;

constexpr size_t kMostKeys = 500'000;

// The file that one of an order's chunks belongs to, and the version of it that was asked for.
std::pair<Ino, Hash> origin_of(const Fetcher::Order& order, size_t index) {
  if (const auto* files = std::get_if<FetchInodes>(&order.question)) {
    return {files->inos[index], order.chunks[index]};
  }
  const auto& content = std::get<FetchContent>(order.question);
  return {content.ino, content.root};
}

// The keys under which a server has let us store files, and the content that each file then had.
class Permits {
 public:
  void note(const Reply& reply) {
    absl::flat_hash_map<Ino, Hash> roots;
    for (const Inode& inode : reply.facts.inodes) roots[inode.ino] = inode.content;
    for (const OfficeKey& key : reply.office_keys) {
      for (const Ino file : key.files) permits_[file] = {{.key = key.key}, roots[file]};
    }
  }

  // Empty unless that chunk of the order may be stored.
  Hash secret_for(const Fetcher::Order& order, size_t index) const {
    const auto [file, root] = origin_of(order, index);
    const auto found = permits_.find(file);
    if (found == permits_.end() || found->second.root != root) return {};
    return office::secret_of(found->second.key, order.chunks[index]);
  }

 private:
  struct Permit {
    OfficeKey key;
    Hash root;
  };

  absl::flat_hash_map<Ino, Permit> permits_;
};

// The part of a question that brings those of its order's chunks.
Request::Question narrowed(Request::Question question, const std::vector<size_t>& wanted) {
  if (auto* files = std::get_if<FetchInodes>(&question)) {
    const std::vector<Ino> all = std::exchange(files->inos, {});
    for (const size_t index : wanted) files->inos.push_back(all[index]);
  } else if (auto& content = std::get<FetchContent>(question);
             content.parts == FetchContent::Parts::leaves) {
    const std::vector<ByteRange> all = std::exchange(content.ranges, {});
    for (const size_t index : wanted) content.ranges.push_back(all[index]);
  }
  return question;
}

// The file whose root that chunk is; empty if it is a block of a longer one.
std::optional<Ino> whole_file(const Request::Question& question, size_t index) {
  if (const auto* files = std::get_if<FetchInodes>(&question)) return files->inos[index];
  const auto& content = std::get<FetchContent>(question);
  return content.parts == FetchContent::Parts::all ? std::optional(content.ino) : std::nullopt;
}

bool holds_all_of(const std::vector<Chunk>& chunks, const Hash& hash, uint64_t size) {
  auto chunk = chunks.begin();
  TreeWalk walk(hash, size);
  for (; const auto node = walk.next(); ++chunk) {
    if (chunk == chunks.end() || hash_chunk(chunk->bytes) != node->hash) return false;
    if (node->height > 0) walk.enter(*node, chunk->bytes);
  }
  return chunk == chunks.end();
}

}  // namespace

void OfficeRoute::Errand::close(size_t count) {
  if ((open -= count) == 0) on_reply(std::move(last));
}

void OfficeRoute::ask(Fetcher::Order order, Session::OnReply on_reply) {
  const bool tree = std::holds_alternative<FetchTree>(order.question);
  if (!is_shared() || (!tree && order.chunks.empty())) {
    return ask_server(std::move(order.question), order.lane, std::move(on_reply));
  }
  const auto errand = std::make_shared<Errand>(std::move(order), std::move(on_reply));
  if (tree) {
    ask_tree(errand);
  } else {
    get_content(errand);
  }
}

void OfficeRoute::ask_server(Request::Question question, Lane lane, Session::OnReply on_reply) {
  router_.ask(std::move(question), lane, [this, on_reply = std::move(on_reply)](Reply reply) {
    for (const Names& names : reply.facts.names) {
      for (const Name& name : names.names) {
        if (is_volume_root(name.ino)) router_.expect_use_of(volume_of(name.ino));
      }
    }
    if (keys_.size() > kMostKeys) keys_.clear();
    for (const OfficeKey& key : reply.office_keys) {
      keys_[key.folder] = {key.folder, key.key, key.is_private, key.groups};
    }
    on_reply(std::move(reply));
  });
}

Hash OfficeRoute::secret_for(Ino file, const Hash& chunk) const {
  const auto key = keys_.find(cache_.index().home_of(file));
  const std::optional<Inode> inode = cache_.index().last_known(file);
  if (key == keys_.end() || !inode || !key->second.covers(*inode)) return {};
  return office::secret_of(key->second, chunk);
}

void OfficeRoute::ask_tree(const ErrandPtr& errand) {
  std::get<FetchTree>(errand->order.question).digests = true;
  errand->open++;
  ask_server(errand->order.question, errand->order.lane, [this, errand](Reply reply) {
    errand->pass_on(std::move(reply.facts));
    get_bundles(errand, std::move(reply.digests));
    if (reply.more) return;
    errand->last.unvisited = std::move(reply.unvisited);
    if (reply.error) errand->last.error = reply.error;
    errand->close();
  });
}

void OfficeRoute::get_bundles(const ErrandPtr& errand, std::vector<Digest> digests) {
  if (!is_shared()) {
    for (const Digest& digest : digests) fetch_bundle(errand, digest, {});
    return;
  }
  const auto secrets = std::make_shared<std::vector<Hash>>();
  for (const Digest& digest : digests) {
    secrets->push_back(office::secret_of(keys_[digest.folder], digest.hash));
  }
  errand->open += digests.size();
  const auto all = std::make_shared<std::vector<Digest>>(std::move(digests));
  office_.get(*secrets, [this, errand, all, secrets](Answers answers) {
    for (const auto& [index, blob] : answers) {
      const Digest& digest = (*all)[index];
      auto bundle = blob && hash_chunk(*blob) == digest.hash ? decode<Facts>(*blob) : std::nullopt;
      if (bundle) {
        errand->pass_on(std::move(*bundle));
      } else {
        fetch_bundle(errand, digest, (*secrets)[index]);
      }
    }
    errand->close(answers.size());
  });
}

void OfficeRoute::fetch_bundle(const ErrandPtr& errand, const Digest& digest, const Hash& claimed) {
  errand->open++;
  const auto on_reply = [this, errand, digest, claimed, key = OfficeKey(), listing = Names(),
                         inodes = std::vector<Inode>()](Reply reply) mutable {
    std::ranges::copy(reply.facts.inodes, std::back_inserter(inodes));
    if (!reply.office_keys.empty()) key = reply.office_keys.front();
    for (const Names& page : reply.facts.names) {
      listing.version = page.version;
      std::ranges::copy(page.names, std::back_inserter(listing.names));
    }
    errand->pass_on(std::move(reply.facts));
    if (reply.more) return;
    std::ranges::sort(inodes, {}, &Inode::ino);
    const std::string blob = bundle_of(key, listing.version, listing.names, inodes);
    const bool is_as_promised = office::secret_of(key, hash_chunk(blob)) == claimed;
    if (!claimed.empty()) office_.put(claimed, is_as_promised ? blob : "");
    if (reply.error == EIO) errand->last.error = EIO;
    errand->close();
  };
  ask_server(FetchListing{digest.folder}, errand->order.lane, on_reply);
}

void OfficeRoute::get_content(const ErrandPtr& errand) {
  const Fetcher::Order& order = errand->order;
  std::vector<Hash> secrets;
  const auto asked = std::make_shared<std::vector<size_t>>();
  std::vector<size_t> keyless;
  for (size_t index = 0; index < order.chunks.size(); index++) {
    const Hash secret = secret_for(origin_of(order, index).first, order.chunks[index]);
    errand->claimed.push_back(secret);
    if (!secret.empty()) secrets.push_back(secret);
    (secret.empty() ? keyless : *asked).push_back(index);
  }
  errand->open = secrets.size();
  if (!keyless.empty()) fetch_content(errand, std::move(keyless));
  office_.get(secrets, [this, errand, asked](Answers answers) {
    Facts facts;
    std::vector<size_t> wanted;
    for (const auto& [place, blob] : answers) {
      const size_t index = (*asked)[place];
      auto chunks = blob ? decode<std::vector<Chunk>>(*blob) : std::nullopt;
      if (chunks && holds_all_of(*chunks, errand->order.chunks[index], size_of(*errand, index))) {
        std::ranges::move(*chunks, std::back_inserter(facts.chunks));
      } else {
        wanted.push_back(index);
      }
    }
    if (!wanted.empty()) fetch_content(errand, std::move(wanted));
    if (!facts.chunks.empty()) errand->pass_on(std::move(facts));
    errand->close(answers.size());
  });
}

void OfficeRoute::fetch_content(const ErrandPtr& errand, std::vector<size_t> wanted) {
  errand->open++;
  const Fetcher::Order& order = errand->order;
  ask_server(narrowed(order.question, wanted), order.lane,
             [=, this, &order, permits = Permits()](Reply reply) mutable {
               permits.note(reply);
               errand->pass_on(std::move(reply.facts));
               if (reply.more) return;
               for (const size_t index : wanted) {
                 const Hash claimed = errand->claimed[index],
                            permitted = permits.secret_for(order, index);
                 if (!claimed.empty() && claimed != permitted) office_.put(claimed, "");
                 if (permitted.empty()) continue;
                 office_.put(permitted, blob_of(order.chunks[index], size_of(*errand, index)));
               }
               if (reply.error) errand->last.error = reply.error;
               errand->close();
             });
}

// Of the content below that chunk, as far as it decides the height of its tree.
uint64_t OfficeRoute::size_of(const Errand& errand, size_t index) const {
  const auto file = whole_file(errand.order.question, index);
  const auto inode = file ? cache_.index().last_known(*file) : std::nullopt;
  return inode && inode->content == errand.order.chunks[index] ? inode->size : kBlockBytes;
}

// The chunk and all below it, parents first. Empty if some are not cached.
std::string OfficeRoute::blob_of(const Hash& hash, uint64_t size) const {
  std::vector<Chunk> chunks;
  TreeWalk walk(hash, size);
  while (const auto node = walk.next()) {
    auto bytes = cache_.read_chunk(node->hash);
    if (!bytes) return "";
    if (node->height > 0) walk.enter(*node, *bytes);
    chunks.push_back({node->kind, std::move(*bytes)});
  }
  return encode(chunks);
}

}  // namespace ahead::client
