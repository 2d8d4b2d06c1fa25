#include "sim/volumes/judge.h"

namespace ahead::sim {

using Outcome = Verdict::Outcome;

Model::Conflicts Share::run(const Batch& batch, std::optional<VolumeId> only) {
  Model::Conflicts conflicts;
  StepReader reader(batch.steps);
  for (uint32_t index = 0; const auto step = reader.next(); index++) {
    const VolumeId volume = std::visit([](const auto& one) { return volume_of(one); }, *step);
    if (volume != only.value_or(volume)) continue;
    if (const auto* guess = std::get_if<Guess>(&*step)) {
      if (!(*this)[volume].holds(*guess)) conflicts.emplace_back(index, 0);
    } else if (const int error = (*this)[volume].make(batch.stream, std::get<Mutation>(*step))) {
      conflicts.emplace_back(index, error);
      break;
    }
  }
  return conflicts;
}

Judge::Judge() {
  for (uint32_t id = 0; id < kVolumes; id++) {
    logs_.emplace_back(*this, VolumeId{id});
    if (id > 0) states_[0][VolumeId::root].names[junction_of(VolumeId{id})] = root_of(VolumeId{id});
  }
}

void Judge::submitted(const Batch& batch) {
  Submission& submission = streams_[batch.stream].batches[batch.id];
  submission = {.batch = batch, .earliest = states_.size() - 1};
  for (StepReader reader(batch.steps); const auto step = reader.next();)
    submission.mutates |= std::holds_alternative<Mutation>(*step);
}

void Judge::committed(Log& log, std::string_view encoded) {
  log.store.apply(encoded);
  const size_t first = states_.size();
  const auto entry = Entry::parse(encoded);
  for (const auto& [key, value] : entry->rows) {
    if (table_of(key) == Table::streams)
      replay(log.volume, StreamId{number_of(key)},
             value ? log.store.parse<StreamRow>(*value) : std::nullopt);
  }
  for (const Row& row : entry->rows) {
    if (!holds_content(table_of(row.key))) continue;
    const std::string bytes = *log.store.chunk(hash_of(row.key));
    const auto has_them = [&](const Share& state) {
      return std::ranges::any_of(state[log.volume].files, [&](const auto& file) {
        return without_trailing_zeros(file.second.bytes) == bytes;
      });
    };
    expect(std::any_of(states_.begin() + first, states_.end(), has_them),
           "a log holds bytes that no passed batch wrote");
  }
  check_store(log);
}

void Judge::replay(VolumeId volume, StreamId id, const std::optional<StreamRow>& row) {
  Stream& stream = streams_[id];
  if (!row) return states_.emplace_back(states_.back())[volume].unlock_all(id);
  if (row->fenced && stream.fenced_in.insert(volume).second) {
    for (const auto& [ino, holder] : states_.back()[volume].locks) {
      if (holder == id) lost_locks_[ino] = id;
    }
    count("streams fenced");
    return states_.emplace_back(states_.back())[volume].unlock_all(id);
  }
  trace("volume ", uint32_t(volume), " applies batch ", uint64_t(id), ".", row->applied);
  Submission& submission = stream.batches.at(row->applied);
  expect(!stream.was_robbed, "a stream changed something after another had taken its lock");
  expect(!submission.at, "a batch was applied twice");
  expect(submission.fate != Fate::refused, "a batch was applied after it had been refused");
  if (submission.batch.after != 0) place(stream, submission.batch.after);
  Share& state = states_.emplace_back(states_.back());
  expect(state.run(submission.batch).empty(), "a batch was applied although a guess was wrong");
  submission.at = stream.reached = states_.size() - 1;
  for (const auto& [ino, holder] : state[volume].locks) {
    if (const auto lost = lost_locks_.extract(ino)) streams_.at(lost.mapped()).was_robbed = true;
  }
}

void Judge::place(Stream& stream, uint64_t id) {
  Submission& submission = stream.batches.at(id);
  expect(submission.fate != Fate::refused, "a batch passed behind one that was refused");
  if (submission.at) return;
  expect(!submission.mutates, "a batch passed, or its successor did, and it is in no log");
  if (submission.batch.after != 0) place(stream, submission.batch.after);
  const auto found =
      std::find_if(states_.begin() + std::max(submission.earliest, stream.reached), states_.end(),
                   [&](Share& state) { return state.run(submission.batch).empty(); });
  expect(found != states_.end(), "a batch passed whose guesses were never all true together");
  submission.at = stream.reached = found - states_.begin();
}

void Judge::answered(StreamId id, uint64_t batch, const Result<Judgement>& answer) {
  Stream& stream = streams_.at(id);
  Submission& submission = stream.batches.at(batch);
  trace("batch ", uint64_t(id), ".", batch, " is answered: ",
        answer ? concat("outcome ", int(answer->verdict.outcome)) : answer.error().message);
  expect(submission.fate == Fate::open, "a batch was answered twice");
  const auto earlier = stream.batches.find(batch - 1);
  expect(earlier == stream.batches.end() || earlier->second.fate != Fate::open,
         "verdicts came out of order");
  if (!answer) {
    expect(answer.error().code != ENOLCK || !stream.fenced_in.empty(),
           "a stream heard that it was fenced, and no log says so");
    submission.fate = Fate::unknown;
    return count("batches of fenced streams, or given up");
  }
  const Outcome outcome = answer->verdict.outcome;
  const uint64_t after = submission.batch.after;
  expect((after == 0 || stream.batches.at(after).fate == Fate::passed) !=
             (outcome == Outcome::skipped),
         "a batch was skipped for no reason, or judged behind one that did not pass");
  if (outcome == Outcome::passed) {
    place(stream, batch);
    submission.fate = Fate::passed;
    return count("batches passed");
  }
  expect(!submission.at, "a batch was refused, and it or a successor is in a log");
  submission.fate = Fate::refused;
  if (outcome == Outcome::failed) check_failure(submission, answer->verdict);
}

// Each volume's conflicts must have been true together at some time, or the job would be rolled
// back for nothing.
void Judge::check_failure(const Submission& submission, const Verdict& verdict) const {
  count("batches failed");
  expect(!verdict.conflicts.empty(), "a batch failed for no reason");
  std::map<VolumeId, Model::Conflicts> told;
  StepReader reader(submission.batch.steps);
  uint32_t index = 0;
  for (const Conflict& conflict : verdict.conflicts) {
    expect(conflict.step >= index, "conflicts are out of order");
    for (; index < conflict.step; index++) reader.next();
    index++;
    told[std::visit([](const auto& step) { return volume_of(step); }, *reader.next())].emplace_back(
        conflict.step, conflict.error);
  }
  for (const auto& [volume, conflicts] : told) {
    const auto fits = [&](Share state) {
      return std::ranges::includes(state.run(submission.batch, volume), conflicts);
    };
    expect(std::any_of(states_.begin() + submission.earliest, states_.end(), fits),
           "a conflict was never true: step ", conflicts[0].first, " in volume ", uint32_t(volume),
           ", error ", conflicts[0].second);
  }
}

void Judge::check_store(const Log& log) const {
  const Model& state = states_.back()[log.volume];
  const size_t ghosts = log.volume != VolumeId::root;
  expect(log.store.rows_in(Table::names) == state.names.size() + ghosts &&
             log.store.rows_in(Table::inodes) == state.files.size() + 1 + ghosts &&
             log.store.rows_in(Table::locks) == state.locks.size(),
         "a store has more or fewer rows than the model");
  for (const auto& [ino, file] : state.files) {
    const auto row = log.store.get(inode_key(ino));
    expect(row && row->inode.content == hash_chunk(file.bytes), "a store is wrong about a file");
  }
}

const Share& Judge::recent() const {
  const size_t lag = percent(80) ? 0 : below(std::min<size_t>(states_.size(), 6));
  return states_[states_.size() - 1 - lag];
}

}  // namespace ahead::sim
