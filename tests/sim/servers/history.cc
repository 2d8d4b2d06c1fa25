#include "sim/servers/history.h"

#include "server/store/fsck.h"
#include "sim/servers/saved_folders.h"

namespace ahead::sim {
namespace {

using Outcome = Verdict::Outcome;

bool shows(const Model& state, const Inode& inode) {
  if (inode.ino == Ino::root) {
    return inode.content_version == state.names_version && inode.size == state.names.size();
  }
  const auto file = state.files.find(inode.ino);
  return file != state.files.end() && inode.content_version == file->second.version &&
         inode.size == file->second.bytes.size() && inode.content == hash_chunk(file->second.bytes);
}

bool shows(const Model& state, const Names& names) {
  return names.version == state.names_version &&
         std::ranges::all_of(names.names, [&](auto& it) { return state.find(it.name) == it.ino; });
}

bool has_chunk(const Model& state, std::string_view chunk) {
  return std::ranges::any_of(state.files, [&](const auto& file) {
    return without_trailing_zeros(file.second.bytes) == chunk;
  });
}

}  // namespace

void History::submitted(const Batch& batch) {
  Submission& submission = streams_[batch.stream].batches[batch.id];
  submission = {.batch = batch, .earliest = states_.size() - 1};
  for (StepReader reader(batch.steps); const auto step = reader.next(); count("steps submitted")) {
    submission.mutates |= std::holds_alternative<Mutation>(*step);
  }
}

void History::committed(std::string_view encoded) {
  if (with_stamps()) earlier_stores_.push_front(store_);
  if (earlier_stores_.size() > 4) earlier_stores_.pop_back();
  store_.apply(encoded);
  const size_t first = states_.size();
  const auto entry = Entry::parse(encoded);
  for (const auto& [key, value] : entry->rows) {
    if (table_of(key) == Table::streams) {
      replay(StreamId{number_of(key)}, value ? store_.parse<StreamRow>(*value) : std::nullopt);
    }
    if (table_of(key) == Table::inodes && !value) collect(Ino{number_of(key)});
  }
  for (const Row& row : entry->rows) {
    if (!holds_content(table_of(row.key))) continue;
    const std::string bytes = *store_.chunk(hash_of(row.key));
    const auto has_it = [&](const Model& state) { return has_chunk(state, bytes); };
    find_state(first, has_it, "the log holds bytes that no passed batch wrote");
  }
  check_store();
  for (const Event& check : checks_) check();
  count("log entries");
}

void History::replay(StreamId id, const std::optional<StreamRow>& row) {
  Stream& stream = streams_[id];
  Model& state = states_.emplace_back(states_.back());
  if (!row) {
    expect(stream.ending, "a stream was erased before its end");
    return state.unlock_all(id);
  }
  if (row->fenced && !std::exchange(stream.fenced, true)) {
    const Silence& silence = silence_of(row->session);
    // The sequencer counts in ticks of a tenth of a second.
    expect(std::max(silence.longest, now() - silence.since) >= kLockLease - 100 * kMillisecond,
           "a session lost its locks within its lease");
    count("streams fenced");
    return state.unlock_all(id);
  }
  trace("the log applies batch ", uint64_t(id), ".", row->applied);
  expect(!stream.fenced, "a fenced stream changed something");
  Submission& submission = stream.batches.at(row->applied);
  expect(submission.made == 0, "a batch was applied twice");
  expect(submission.fate != Fate::refused, "a batch was applied after it had been refused");
  expect(state.run(submission.batch).empty(), "a wrong batch was applied");
  submission.made = states_.size() - 1;
}

void History::collect(Ino ino) {
  Model& state = states_.emplace_back(states_.back());
  for (const auto& [name, named] : state.names) expect(named != ino, "a named file was collected");
  state.files.erase(ino);
  state.locks.erase(ino);
  count("removed files collected");
}

void History::check_store() const {
  const Model& state = states_.back();
  expect(store_.rows_in(Table::names) == state.names.size() &&
             store_.rows_in(Table::inodes) == state.files.size() + 1 &&
             store_.rows_in(Table::locks) == state.locks.size(),
         "the store has more or fewer rows than the model");
  for (const auto& [name, ino] : state.names) {
    const auto row = store_.get(name_key(Ino::root, name));
    expect(row && row->ino == ino, "the store is wrong about a name");
  }
  for (const auto& [ino, file] : state.files) {
    const auto row = store_.get(inode_key(ino));
    expect(row && shows(state, row->inode), "the store is wrong about a file");
  }
  for (const auto& [ino, stream] : state.locks) {
    const auto row = store_.get(locks_key(ino));
    expect(row && row->locks.size() == 1 && row->locks[0].stream == stream,
           "the store is wrong about a lock");
  }
}

void History::answered(const Batch& batch, const Result<Judgement>& answer) {
  Stream& stream = streams_.at(batch.stream);
  Submission& submission = stream.batches.at(batch.id);
  trace("batch ", uint64_t(batch.stream), ".", batch.id, " is answered: ",
        answer ? concat("outcome ", int(answer->verdict.outcome)) : answer.error().message);
  expect(submission.fate == Fate::open, "a batch was answered twice");
  const auto earlier = stream.batches.find(batch.id - 1);
  expect(earlier == stream.batches.end() || earlier->second.fate != Fate::open,
         "verdicts came out of order");
  if (!answer) {
    const bool fenced = answer.error().code == ENOLCK;
    expect(!fenced || stream.fenced, "a stream heard that it was fenced, and the log says not");
    submission.fate = fenced ? Fate::refused : Fate::unknown;
    count(fenced ? "batches of fenced streams" : "batches given up");
  } else {
    submission.fate = answer->verdict.outcome == Outcome::passed ? Fate::passed : Fate::refused;
    check_verdict(stream, submission, answer->verdict);
    check_facts(submission.earliest, *answer);
  }
  expect(submission.fate != Fate::refused || submission.made == 0, "a refused batch is in the log");
}

void History::check_verdict(Stream& stream, const Submission& submission, const Verdict& verdict) {
  const Batch& batch = submission.batch;
  const bool follows = batch.after == 0 || stream.batches.at(batch.after).fate == Fate::passed;
  expect(follows != (verdict.outcome == Outcome::skipped),
         "a batch was skipped for no reason, or judged behind one that did not pass");
  if (!follows) return count("batches skipped");

  if (verdict.outcome == Outcome::passed && submission.mutates) {
    expect(submission.made != 0, "a batch passed and is not in the log");
    expect(submission.made > stream.reached, "a stream's batches passed out of order");
    stream.reached = submission.made;
    return count("batches passed with changes");
  }
  Model::Conflicts told;
  for (const Conflict& it : verdict.conflicts) told.emplace_back(it.step, it.error);
  expect(told.empty() == (verdict.outcome == Outcome::passed), "a verdict contradicts itself");
  const size_t at = find_state(
      std::max(submission.earliest, stream.reached),
      [&](Model state) { return state.run(batch) == told; },
      "a verdict is true of no state between its submission and its answer");
  if (told.empty()) stream.reached = at;
  count(told.empty() ? "batches passed with guesses only" : "batches failed");
}

void History::check_facts(size_t from, const Judgement& judgement) const {
  const auto check = [&](const auto& facts) {
    for (const auto& fact : facts) {
      const auto is_true = [&](const Model& state) { return shows(state, fact); };
      find_state(from, is_true, "a verdict shows what was never committed, or is stale");
    }
  };
  check(judgement.verdict.inodes);
  check(judgement.facts.inodes);
  check(judgement.facts.names);
  for (const Chunk& chunk : judgement.facts.chunks) {
    const auto has_it = [&](const Model& state) { return has_chunk(state, chunk.bytes); };
    find_state(from, has_it, "a verdict shows bytes that were never committed");
  }
}

size_t History::find_state(size_t from, const std::function<bool(const Model&)>& fits,
                           std::string_view otherwise) const {
  const auto found = std::find_if(states_.begin() + from, states_.end(), fits);
  expect(found != states_.end(), otherwise);
  return found - states_.begin();
}

void History::leased(Ino first) {
  expect(leases_.insert(first).second, "a range of numbers was leased twice");
  expect(bool(store_.get(lease_key(uint64_t(first)))), "a lease was told before it had committed");
}

// A lease starts afresh with each sequencer.
void History::elected(Epoch epoch) {
  epoch_ = epoch;
  elected_ = now();
  silences_.clear();
}

History::Silence& History::silence_of(SessionId session) {
  return silences_.try_emplace(session, Silence{elected_}).first->second;
}

void History::heard(Epoch epoch, SessionId session) {
  if (epoch != epoch_) return;
  Silence& silence = silence_of(session);
  silence.longest = std::max(silence.longest, now() - std::exchange(silence.since, now()));
}

const Model& History::recent() const {
  const size_t lag = percent(70) ? 0 : below(std::min<size_t>(states_.size(), 6));
  return states_[states_.size() - 1 - lag];
}

std::vector<const MemoryStore*> History::recent_stores() const {
  std::vector<const MemoryStore*> stores = {&store_};
  while (!earlier_stores_.empty() && percent(20)) stores.push_back(&one_of(earlier_stores_));
  return stores;
}

void History::check_the_end() const {
  expect(states_.back().locks.empty(), "a lock has outlived its stream");
  expect(store_.rows_in(Table::streams) == 0, "an ended stream has left its row");
  for (Fsck fsck(store_); !fsck.done();) {
    for (const std::string& problem : fsck.next().problems) fail_with("fsck: " + problem);
  }
}

}  // namespace ahead::sim
