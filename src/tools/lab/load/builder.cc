#include "tools/lab/load/builder.h"

#include <algorithm>
#include <asio/post.hpp>

#include "fs/content/chunk.h"

namespace ahead::tools::lab {
namespace {

using Outcome = Verdict::Outcome;

constexpr size_t kMostOpen = 32;
constexpr uint64_t kWritesPerFile = 3;  // with its create, the mutations among twenty operations

Mutation create(Ino folder, std::string_view name, Ino ino, uint32_t mode) {
  return {.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = mode};
}

Mutation append(Ino ino, std::string_view data) {
  return {.verb = Verb::write, .flags = Mutation::kAppend, .ino = ino, .data = data};
}

std::string name_of(Ino ino) { return std::to_string(static_cast<uint64_t>(ino)) + ".o"; }

}  // namespace

void Builder::prepare() {
  // A real client keeps an idle connection to each of the first group's servers. Those of ten
  // thousand would need more descriptors there than a usual limit of 20,000 leaves.
  if (home_.volume() != VolumeId::root && other_.volume() != VolumeId::root)
    asio::post(context_.io, [this] {
      link_.link(VolumeId::root).stop({ECANCELED, "it has its lease"});
    });
  folder_ = home_.outputs();
  // It is ready only once it has connected to both volumes.
  const auto reach_other = [this] {
    link_.ask(TestLock{other_.header()}, Lane::urgent,
              [this](const Reply&) { context_.statistics.ready++; });
  };
  if (context_.plan.one_folder) return reach_other();
  const Ino own = new_ino(home_);
  StepWriter steps;
  steps.add(create(std::exchange(folder_, own), name_of(own), own, S_IFDIR | 0755));
  submit(std::move(steps), [this, reach_other](const Judgement& judgement) {
    expect(judgement.verdict.outcome == Outcome::passed, "a folder could not be made");
    reach_other();
  });
}

void Builder::offer(Clock::time_point due) {
  context_.statistics.offered += context_.plan.batch_operations;
  due_.push_back(due);
  start_due();
}

void Builder::start_due() {
  const LoadPlan& plan = context_.plan;
  for (; !due_.empty() && open_ < kMostOpen; due_.pop_front()) {
    const auto work = std::make_shared<Work>(Work{due_.front()});
    work->writes_other = spans() && context_.random() % 20 == 0;
    for (uint64_t i = 0; i < plan.batch_operations * 4 / 5; i++) {
      // Of eight guesses, six are look-ups, of which three fail; two are about content.
      const uint64_t draw = context_.random();
      const Look::Kind kind =
          draw / 8 % 100 < plan.stale_percent ? Look::Kind::stale : Look::Kind(draw % 8 / 3);
      Look& look = work->looks.emplace_back(Look{either().pick(context_.random), kind});
      if (kind == Look::Kind::absent) look.file.name += 'h';
    }
    for (uint64_t i = 0; i < plan.batch_operations / 20; i++) {
      work->outputs.push_back({new_ino(work->writes_other ? other_ : home_),
                               make_text(context_.random, kWritesPerFile * plan.write_bytes)});
    }
    open_++;
    send(work);
  }
}

void Builder::send(const std::shared_ptr<Work>& work) {
  StepWriter steps;
  for (const auto& [file, kind] : work->looks) {
    if (kind <= Look::Kind::present) {
      const Ino found = kind == Look::Kind::present ? file.ino : Ino::none;
      steps.add(Guess{Aspect::name, file.folder, file.name, static_cast<uint64_t>(found)});
    } else {
      const Version version = Sources::kContentVersion - (kind == Look::Kind::stale);
      steps.add(Guess{Aspect::content, file.ino, {}, version});
    }
  }
  const size_t size = context_.plan.write_bytes;
  for (const Output& output : work->outputs) {
    steps.add(create(work->writes_other ? other_.outputs() : folder_, name_of(output.ino),
                     output.ino, S_IFREG | 0644));
    for (size_t at = 0; at < output.bytes.size(); at += size) {
      steps.add(append(output.ino, std::string_view(output.bytes).substr(at, size)));
    }
  }
  submit(std::move(steps), [this, work](const Judgement& judgement) {
    if (judgement.verdict.outcome == Outcome::passed) return check_pass(*work, judgement);
    if (judgement.verdict.outcome == Outcome::failed) check_failure(*work, judgement);
    work->retried = true;
    send(work);
  });
}

void Builder::check_failure(Work& work, const Judgement& judgement) {
  std::vector<uint32_t> stale, objected;
  for (const Conflict& conflict : judgement.verdict.conflicts) objected.push_back(conflict.step);
  for (uint32_t step = 0; step < work.looks.size(); step++) {
    Look& look = work.looks[step];
    if (look.kind != Look::Kind::stale) continue;
    stale.push_back(step);
    look.kind = Look::Kind::content;
    const auto told = std::ranges::find(judgement.facts.inodes, look.file.ino, &Inode::ino);
    expect(
        told != judgement.facts.inodes.end() && told->content_version == Sources::kContentVersion,
        "a wrong guess came back without a correction");
  }
  expect(stale == objected, "the conflicts were not exactly the stale guesses");
  context_.statistics.wrong_guesses += stale.size();
}

void Builder::check_pass(Work& work, const Judgement& judgement) {
  expect(std::ranges::count(work.looks, Look::Kind::stale, &Look::kind) == 0,
         "a stale guess passed");
  for (Output& output : work.outputs) {
    const auto told = std::ranges::find(judgement.verdict.inodes, output.ino, &Inode::ino);
    expect(told != judgement.verdict.inodes.end() && told->size == output.bytes.size() &&
               told->content == hash_chunk(output.bytes),
           "a file was not saved as it was written");
    if (work.writes_other) continue;
    if (context_.random() % ++files_ == 0) sample_ = output;
    latest_ = std::move(output);
  }
  context_.statistics.files_made += work.outputs.size();
  context_.statistics.confirm(context_.plan.batch_operations, work.due, work.retried);
  if (!spans()) context_.statistics.note_wait(home_.volume(), Clock::now() - work.due);
  confirmed_++;
  open_--;
  start_due();
}

void Builder::fetch(Clock::time_point due) {
  const uint64_t draw = context_.random() % 10;
  if (const Version saved = home_.header_version(); draw == 0 && saved > 0) {
    return fetch_file(home_.includes(), "common.h", due, [saved](const Inode& inode, auto&) {
      return inode.content_version >= saved;
    });
  }
  if (draw == 1 && files_ > 0) {
    return fetch_file(
        folder_, name_of(latest_.ino), due,
        [written = latest_.bytes](auto&, auto& content) { return content == written; });
  }
  const Sources::File file = either().pick(context_.random);
  fetch_file(file.folder, file.name, due,
             [file](auto&, auto& content) { return content == Sources::content(file); });
}

void Builder::fetch_file(Ino folder, std::string name, Clock::time_point due,
                         std::function<bool(const Inode&, const std::string&)> is_right) {
  context_.statistics.fetches_asked++;
  link_.ask(FetchPath{folder, {std::move(name)}, kSmallContentBytes}, Lane::urgent,
            [this, due, is_right = std::move(is_right)](const Reply& reply) {
              const Facts& facts = reply.facts;
              expect(facts.inodes.size() == 2 && facts.chunks.size() == 1 &&
                         facts.inodes[1].content == hash_chunk(facts.chunks[0].bytes) &&
                         is_right(facts.inodes[1], facts.chunks[0].bytes),
                     "a fetch was wrong, or did not show what had been saved");
              context_.statistics.note_fetch(Clock::now() - due);
            });
}

void Builder::verify() {
  if (files_ == 0) {
    context_.statistics.finished++;
    return;
  }
  link_.ask(FetchPath{folder_, {name_of(sample_.ino)}, UINT32_MAX}, Lane::urgent,
            [this](const Reply& reply) {
              const Facts& facts = reply.facts;
              expect(facts.chunks.size() == 1 && facts.chunks[0].bytes == sample_.bytes &&
                         (context_.plan.one_folder || facts.inodes.at(0).size == files_),
                     "saved files are missing or wrong");
              context_.statistics.finished++;
            });
}

void HeaderWriter::rewrite() {
  const Ino header = home_.header();
  StepWriter steps;
  steps.add(Mutation{.verb = Verb::resize, .ino = header});
  steps.add(append(header, make_text(context_.random, 2 * kKiB)));
  submit(std::move(steps), [this, start = Clock::now()](const Judgement& judgement) {
    expect(judgement.verdict.outcome == Outcome::passed, "the header could not be rewritten");
    for (const Inode& saved : judgement.verdict.inodes)
      home_.header_version() = saved.content_version;
    context_.statistics.note_header(Clock::now() - start);
  });
}

void Streamer::prepare() {
  file_ = new_ino(home_);
  StepWriter steps;
  steps.add(create(home_.outputs(), "stream", file_, S_IFREG | 0644));
  submit(std::move(steps), [this](const Judgement&) { context_.statistics.ready++; });
}

void Streamer::start() {
  for (size_t i = 0; i < kMostOpen; i++) write_next();
}

void Streamer::write_next() {
  if (sent_ >= context_.plan.stream_bytes) return;
  std::vector<uint64_t> noise(kBatchTargetBytes / sizeof(uint64_t));
  std::ranges::generate(noise, std::ref(context_.random));
  StepWriter steps;
  steps.add(append(file_, {reinterpret_cast<const char*>(noise.data()), kBatchTargetBytes}));
  sent_ += kBatchTargetBytes;
  submit(std::move(steps), [this, size = sent_](const Judgement& judgement) {
    const std::vector<Inode>& inodes = judgement.verdict.inodes;
    expect(inodes.size() == 1 && inodes[0].size >= size && inodes[0].size <= sent_,
           "the long file has the wrong size");
    context_.statistics.streamed_bytes += kBatchTargetBytes;
    write_next();
  });
}

}  // namespace ahead::tools::lab
