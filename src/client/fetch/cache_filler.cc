#include "client/fetch/cache_filler.h"

#include <algorithm>
#include <map>

#include "fs/cached_xattrs.h"
#include "fs/content/draft.h"
#include "fs/free_space.h"
#include "wire/protocol/steps.h"
#include "wire/protocol/xattrs.h"

namespace ahead::client {
namespace {

constexpr size_t kMaxRecentNames = 20'000, kMaxFollowed = 256;

std::vector<NameFact> facts_of(const Names& names) {
  std::vector<NameFact> facts;
  facts.reserve(names.names.size());
  for (const Name& name : names.names) {
    if (name.name.size() <= kMaxName) facts.push_back({name.name, name.ino, name.type});
  }
  return facts;
}

}  // namespace

Status CacheFiller::take(Facts& facts) {
  Pages pages;
  const auto [chunks, names] = take(facts, pages);
  return names ? chunks : names;
}

void CacheFiller::take_hint(Facts& facts) {
  // A colleague's new folder is empty when we hear of it, and is filled a moment later. We do not
  // watch it yet, so we would go on guessing that it is empty, and nearly always be wrong.
  std::erase_if(facts.inodes, [this](const Inode& inode) {
    return inode.is_folder() && inode.size == 0 && !index_.last_known(inode.ino);
  });
  std::erase_if(followed_, [now = Clock::now()](const auto& file) { return file.second < now; });
  const auto unwanted = std::ranges::stable_partition(facts.inodes, [this](const Inode& inode) {
    return inode.size <= kSmallContentBytes || !inode.is_file() || !followed_.contains(inode.ino);
  });
  const std::vector<Inode> left_out(unwanted.begin(), unwanted.end());
  facts.inodes.erase(unwanted.begin(), unwanted.end());
  std::ignore = take(facts);  // a full cache loses only a hint
  facts.inodes.insert(facts.inodes.end(), left_out.begin(), left_out.end());  // for watchers
}

void CacheFiller::note_follower(Ino file, Clock::time_point until) {
  if (followed_.size() == kMaxFollowed) followed_.erase(followed_.begin());
  followed_[file] = until;
}

// A reader that finds a name goes on to its inode and then its content, so those come first.
CacheFiller::Taken CacheFiller::take(Facts& facts, Pages& pages) {
  Taken status{.chunks = take_chunks(facts.chunks)};
  if (!facts.lists.empty()) take_lists(facts.lists);
  for (const Ino ino : facts.gone) index_.forget_inode(ino);
  for (const Inode& inode : facts.inodes) index_.put_inode(inode);
  for (Names& names : facts.names) {
    if (Status taken = take_names(names, pages); !taken) status.names = taken;
  }
  return status;
}

Status CacheFiller::take_chunks(const std::vector<Chunk>& chunks) {
  std::vector<ChunkBytes> hashed;
  hashed.reserve(chunks.size());
  for (const Chunk& chunk : chunks) {
    hashed.push_back({hash_chunk(chunk.bytes), without_trailing_zeros(chunk.bytes)});
    content_bytes_ += chunk.bytes.size();
    if (cache_.view().find_chunk(hashed.back().hash)) duplicate_bytes_ += chunk.bytes.size();
  }
  return cache_.segments().store(hashed);
}

Status CacheFiller::take_names(Names& names, Pages& pages) {
  if (names.kind == Names::Kind::some) {
    for (const NameFact& name : facts_of(names)) index_.put_name(names.folder, names.version, name);
    return {};
  }
  if (names.kind == Names::Kind::changes) {
    take_changes(names);
    return {};
  }
  const Ino folder = names.folder;
  const bool last = names.last_page;
  if (names.first_page) {
    pages[folder] = std::move(names);
  } else if (const auto begun = pages.find(folder); begun != pages.end()) {
    std::ranges::move(names.names, std::back_inserter(begun->second.names));
  }
  if (!last || !pages.contains(folder)) return {};
  Names listing = std::move(pages.extract(folder).mapped());
  catch_up(listing);
  if (index_.put_listing(folder, listing.version, facts_of(listing))) return {};
  return Error{ENOSPC, "a folder has too many names to cache"};
}

void CacheFiller::take_changes(const Names& changes) {
  if (changes.previous == 0) index_.put_listing(changes.folder, 0, {});  // as it was created
  index_.change_names(changes.folder, changes.previous, changes.version, facts_of(changes));
  if (index_.listed_version(changes.folder)) return;
  recent_names_ += 1 + changes.names.size();
  recent_changes_.push_back(changes);
  for (; recent_names_ > kMaxRecentNames; recent_changes_.pop_front()) {
    recent_names_ -= 1 + recent_changes_.front().names.size();
  }
}

// Without this, a large folder that keeps changing could never be listed.
void CacheFiller::catch_up(Names& listing) const {
  const auto folder = index_.last_known(listing.folder);
  if (!folder || folder->content_version <= listing.version) return;
  std::map<std::string_view, const Name*> changed;
  for (const Names& changes : recent_changes_) {
    const bool follows = changes.previous <= listing.version && listing.version < changes.version;
    if (changes.folder != listing.folder || !follows) continue;
    for (const Name& name : changes.names) changed[name.name] = &name;
    listing.version = changes.version;
  }
  std::erase_if(listing.names, [&](const Name& name) { return changed.contains(name.name); });
  for (const auto& [text, name] : changed) listing.names.push_back(*name);
}

void CacheFiller::take(const Batch& batch, BlockHashes& hashes, Judgement& judgement) {
  const Verdict& verdict = judgement.verdict;
  for_each_wrong_guess(batch, verdict, [this](const Guess& wrong) { forget(wrong); });
  if (!verdict.inodes.empty()) keep_written(batch, hashes);
  if (std::ranges::any_of(verdict.inodes, &Inode::has_xattrs)) keep_written_xattrs(batch);
  judgement.facts.inodes.insert(judgement.facts.inodes.end(), verdict.inodes.begin(),
                                verdict.inodes.end());
  std::ignore = take(judgement.facts);  // whoever wants what had no room will hear of it
  if (std::ranges::count(verdict.inodes, 0u, &Inode::links) > 0) note_homes_of_unnamed(batch);
}

// A file that mkstemp makes and unlink removes at once is in no listing. But after a reconnect the
// server may want handles for the folders above it.
void CacheFiller::note_homes_of_unnamed(const Batch& batch) {
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (mutation && mutation->verb == Verb::create && index_.home_of(mutation->ino) == Ino::none) {
      index_.set_home(mutation->ino, mutation->folder);
    }
  }
}

// Works out the chunks that the server did, so that they need never be downloaded. Starting from
// the wrong version of a file is harmless: a chunk is found only by its hash.
void CacheFiller::keep_written(const Batch& batch, BlockHashes& hashes) {
  std::map<Ino, Draft> drafts;
  StepReader reader(batch.steps);
  while (const auto step = reader.next()) {
    const auto* mutation = std::get_if<Mutation>(&*step);
    if (!mutation || !(mutation->changes_bytes() || mutation->verb == Verb::create)) continue;
    // The servers pass a repeated batch without a look at its steps, so it may hold anything.
    if (mutation->offset > kMaxFileSize - mutation->data.size()) return;
    const auto [draft, first] = drafts.try_emplace(mutation->ino);
    if (first && mutation->verb != Verb::create) {
      const Inode before = index_.last_known(mutation->ino).value_or(Inode{});
      draft->second = Draft(before.content, before.size);
    }
    draft->second.apply(*mutation);
  }
  uint64_t to_hash = 0;
  for (const auto& [ino, draft] : drafts) {
    if (draft.size() > kMaxFileSize) return;
    to_hash += draft.bytes_to_hash();
  }
  if (to_hash > kMaxBatchContentBytes) return;
  std::deque<std::string> bytes;
  std::vector<ChunkBytes> chunks;
  size_t held = 0;
  const auto store = [&] {
    std::ignore = cache_.segments().store(chunks);
    chunks.clear(), bytes.clear(), held = 0;
  };
  const auto take_chunk = [&](const Hash& hash, Chunk chunk, const Hash&) {
    held += chunk.bytes.capacity();
    chunks.push_back({hash, bytes.emplace_back(std::move(chunk.bytes))});
    if (held >= kMaxMessageBytes) store();
  };
  for (const auto& [ino, draft] : drafts)
    std::ignore = draft.finish([&](const Hash& hash) { return cache_.read_chunk(hash); },
                               take_chunk, &hashes);
  store();
}

void CacheFiller::take_xattrs(Ino ino, Version access_version, std::string_view bytes) {
  const ChunkBytes chunk{name_of_xattrs(ino, access_version), bytes};
  std::ignore =
      cache_.segments().store({&chunk, 1});  // whoever wants them asks the servers instead
}

void CacheFiller::take_lists(const std::vector<ListsOf>& all) {
  std::vector<ChunkBytes> chunks;
  for (const auto& [ino, access_version, lists] : all) {
    for (const ListKind kind : kListKinds) {
      if (!lists[kind].empty())
        chunks.push_back(
            {name_of_list({.ino = ino, .access_version = access_version}, kind), lists[kind]});
    }
  }
  std::ignore = cache_.segments().store(chunks);  // whoever wants one asks the servers instead
}

// Whoever sets them guesses the version before, and the batch has passed. They still hold after the
// changes of mode and owner that `cp -a` goes on to make, each of which is guessed in the same way.
void CacheFiller::keep_written_xattrs(const Batch& batch) {
  constexpr uint32_t kRights = Mutation::kSetMode | Mutation::kSetUid | Mutation::kSetGid;
  std::map<Ino, Version> guessed;
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    if (const auto* guess = std::get_if<Guess>(step)) {
      if (guess->aspect == Aspect::access) guessed[guess->ino] = guess->value;
      continue;
    }
    const auto& mutation = std::get<Mutation>(*step);
    const bool sets_rights =
        mutation.list_kind() || (mutation.verb == Verb::set_attributes && mutation.flags & kRights);
    if (mutation.verb != Verb::set_xattrs && !sets_rights) continue;
    const auto before = guessed.extract(mutation.ino);
    // The servers merge a change of one attribute, so we do not know what came of it.
    if (!before || (!sets_rights && is_xattr_change(mutation.data))) continue;
    const auto bytes = sets_rights
                           ? cache_.read_chunk(name_of_xattrs(mutation.ino, before.mapped()))
                           : std::string(mutation.data);
    if (bytes && !bytes->empty()) take_xattrs(mutation.ino, before.mapped() + 1, *bytes);
  }
}

// The corrections that come with the verdict then fill these in again.
void CacheFiller::forget(const Guess& wrong) {
  if (wrong.aspect == kFreeSpace) {
    uint64_t figure = wrong.value;  // and the next statfs asks
    index_.lease_table().space[uint32_t(volume_of(wrong.ino))].compare_exchange_strong(figure, 0);
    return;
  }
  if (wrong.aspect == Aspect::name && wrong.name != "..") {
    if (cache_.view().find_name(wrong.ino, wrong.name) == Ino{wrong.value}) {
      index_.forget_name(wrong.ino, wrong.name);
    }
    return;
  }
  const auto inode = index_.last_known(wrong.ino);
  if (!inode) return;
  const bool stale = wrong.aspect == Aspect::name ? inode->parent == Ino{wrong.value}
                                                  : version_of(*inode, wrong.aspect) <= wrong.value;
  if (stale) index_.forget_inode(wrong.ino);
  if (wrong.aspect == Aspect::content && index_.listed_version(wrong.ino) == wrong.value) {
    index_.forget_listing(wrong.ino);
  }
}

void for_each_wrong_guess(const Batch& batch, const Verdict& verdict,
                          const std::function<void(const Guess&)>& visit) {
  if (verdict.conflicts.empty() || verdict.conflicts.front().is_about_date()) return;
  std::vector<uint32_t> wrong;
  // An error about the whole batch, such as that it has expired, names its first step. That is
  // often a guess about the share's root, which only the first group could give us again.
  for (const Conflict& conflict : verdict.conflicts) {
    if (conflict.error == 0) wrong.push_back(conflict.step);
  }
  std::ranges::sort(wrong);
  StepReader reader(batch.steps);
  for (uint32_t number = 0; const auto step = reader.next(); number++) {
    const auto* guess = std::get_if<Guess>(&*step);
    if (guess && std::ranges::binary_search(wrong, number)) visit(*guess);
  }
}

}  // namespace ahead::client
