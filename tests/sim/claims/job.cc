#include "sim/claims/job.h"

namespace ahead::sim {

bool Job::has_writes() const {
  return std::ranges::any_of(batches_, [](const Batch& one) { return !one.writes.empty(); });
}

File Job::view() const {
  File file = has_writes() ? base_ : cache;
  for (const Batch& batch : batches_) {
    for (const Write& write : batch.writes) {
      for (const auto& [word, value] : write.words) file.words[word] = value;
      file.version++;
    }
  }
  return file;
}

Job::Write* Job::find_open(size_t page) {
  for (Batch& batch : batches_) {
    for (Write& write : batch.writes) {
      if (write.open_page == page) return &write;
    }
  }
  return nullptr;
}

bool Job::take(Claim wanted) {
  if (is_on_mount_) return false;
  if (claim_ >= wanted) return true;
  if (writers_on_mount > 0 || (wanted == Claim::sole && readers_on_mount > 0)) {
    count("claims refused");
    return move_to_mount(), false;
  }
  return claim_ = wanted, true;
}

bool Job::has_others(int process, bool only_owner) const {
  if (only_owner) return owner_ && owner_ != process;
  return grants_.size() > grants_.count(process);
}

Word* Job::reach(int process, size_t word, bool to_store) {
  const size_t page = word / kWordsInPage;
  const bool is_open = grants_.contains(process) && pages_[page] && (!to_store || find_open(page));
  if (!is_open) {
    if (!take(to_store ? Claim::sole : Claim::shared) || has_others(process, !to_store))
      return nullptr;
    const File now = view();
    if (version_ != now.version) {
      if (!grants_.empty()) return nullptr;
      count("pages dropped");
      pages_ = {}, version_ = now.version;
    }
    if (!pages_[page])
      std::copy_n(&now.words[page * kWordsInPage], kWordsInPage, pages_[page].emplace().begin());
    grants_.insert(process);
  }
  if (to_store && !find_open(page)) {
    if (!has_writes()) base_ = cache;
    Write& write = batches_.back().writes.emplace_back(Write{.open_page = page});
    if (!breaks("guesses")) write.guess = version_;
    ++*version_;
    owner_ = process;
  }
  return &(*pages_[page])[word % kWordsInPage];
}

void Job::load(int process, size_t word) {
  if (const Word* const seen = reach(process, word, false)) {
    count("loads from the job's pages");
    check_seen_on_machine(word, *seen, "a load");
    batches_.back().seen.push_back(*seen);
  } else if (is_on_mount_ && claim_ != Claim::sole && !has_writes()) {
    check_seen_on_machine(word, cache.words[word], "a load through the mount");
  }
}

void Job::store(int process, size_t word) {
  Word* const place = reach(process, word, true);
  if (!place) return change_on_mount(word);
  Write& write = *find_open(word / kWordsInPage);
  if (std::ranges::none_of(batches_.back().writes, [&](Write& one) { return &one == &write; }))
    count("stores after their batch was closed");
  const Token token = begin_change(word);
  place->insert(token), write.tokens.push_back(token), note_made_on_machine(token);
}

// The kernel's pages are not under test, so this goes straight to the servers.
void Job::change_on_mount(size_t word) {
  if (!is_on_mount_ || claim_ != Claim::none || has_writes()) return;
  count("changes through the mount");
  const Token token = begin_change(word);
  server.words[word].insert(token), server.version++;
  cache = server;
  note_saved(token), note_made_on_machine(token);
}

void Job::read(size_t word) {
  if (is_on_mount_ || claim_ == Claim::none) return;
  if (find_open(word / kWordsInPage) && !breaks("sealed-reads")) return;
  check_seen_on_machine(word, view().words[word], "a read");
}

// It adds to what it has read, and so guesses too.
void Job::write(int process, size_t word) {
  if (!take(Claim::sole)) return change_on_mount(word);
  if (owner_ || has_others(process, false)) return;
  File now = view();
  if (!has_writes()) base_ = cache;
  const Token token = begin_change(word);
  now.words[word].insert(token), note_made_on_machine(token);
  batches_.back().writes.push_back({now.version, {{word, now.words[word]}}, {token}});
  if (version_ != now.version) return version_.reset(), grants_.clear();
  if (std::optional<Page>& page = pages_[word / kWordsInPage])
    (*page)[word % kWordsInPage] = now.words[word];
  ++*version_;
}

void Job::give_up(int process) {
  grants_.erase(process);
  if (owner_ != process) return;
  owner_.reset();
  for (size_t page = 0; page < kPages; page++) {
    Write* const write = find_open(page);
    if (!write) continue;
    for (size_t i = 0; i < kWordsInPage; i++)
      write->words.emplace_back(page * kWordsInPage + i, (*pages_[page])[i]);
    write->open_page.reset();
  }
}

void Job::map_again() {
  if (!grants_.empty() || !is_idle()) return;
  claim_ = Claim::none, is_on_mount_ = false;
  version_.reset();
}

void Job::close_batch() {
  if (!batches_.back().is_empty()) batches_.emplace_back();
}

void Job::roll_back() {
  count("rollbacks");
  for (const Batch& batch : batches_) {
    for (const Write& write : batch.writes) std::ranges::for_each(write.tokens, note_undone);
  }
  batches_ = {{}};
  grants_.clear(), owner_.reset();
  if (!breaks("drops")) version_.reset();
}

void Job::send_batch(bool is_refused) {
  if (batches_.size() < 2) return;
  const Batch& batch = batches_.front();
  const auto is_open = [](const Write& write) { return write.open_page.has_value(); };
  if (std::ranges::any_of(batch.writes, is_open) && !breaks("seals"))
    return count("batches that awaited a seal");
  File result = server;
  for (const Write& write : batch.writes) {
    is_refused |= write.guess.value_or(result.version) != result.version;
    for (const auto& [word, value] : write.words) result.words[word] = value;
    result.version++;
  }
  if (is_refused) return cache = server, roll_back();
  if (!batch.writes.empty()) base_ = cache = server = result;
  for (const Write& write : batch.writes) std::ranges::for_each(write.tokens, note_saved);
  std::ranges::for_each(batch.seen, check_has_nothing_undone);
  batches_.pop_front();
}

void Job::look_after_claim() {
  if (!is_on_mount_ || claim_ == Claim::none || !grants_.empty()) return;
  if (has_writes() && !breaks("saved-recalls")) return count("recalls that awaited a verdict");
  claim_ = Claim::none;
}

}  // namespace ahead::sim
