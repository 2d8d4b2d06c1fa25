#include "hostile/raw_client.h"

#include <gtest/gtest.h>

#include <asio/executor_work_guard.hpp>
#include <random>
#include <ranges>

namespace ahead::hostile {
namespace {

template <class T>
void append(std::vector<T>& all, std::vector<T>& more) {
  std::ranges::move(more, std::back_inserter(all));
}

// Leaves in `later` the lists of both replies, and its own other fields.
void join(Reply& earlier, Reply& later) {
  append(earlier.facts.chunks, later.facts.chunks);
  append(earlier.facts.inodes, later.facts.inodes);
  append(earlier.facts.names, later.facts.names);
  append(earlier.facts.gone, later.facts.gone);
  append(earlier.facts.lists, later.facts.lists);
  append(earlier.digests, later.digests);
  later.facts = std::move(earlier.facts);
  append(later.office_keys, earlier.office_keys);
  later.digests = std::move(earlier.digests);
  if (!earlier.findings || !later.findings) return;
  append(later.findings->problems, earlier.findings->problems);
}

}  // namespace

std::string encode_steps(const std::vector<Step>& steps) {
  StepWriter writer;
  for (const Step& step : steps) std::visit([&](const auto& one) { writer.add(one); }, step);
  return std::move(writer).finish();
}

RawClient::RawClient(const std::string& credentials_folder, const std::string& address) {
  const auto tls = Tls::load(credentials_folder);
  AHEAD_CHECK(tls);
  connection_ = dial(io_, *tls, address,
                     {.on_open = [] {},
                      .on_message = [this](const std::string& bytes) { take(bytes); },
                      .on_drained = [] {},
                      .on_close = [this](const Error&) { closed_ = true; }});
}

RawClient::~RawClient() {
  connection_->close();
  wait_until([this] { return closed_; });
}

void RawClient::take(const std::string& bytes) {
  transcript_ += bytes;
  std::optional<ToClient> message = decode<ToClient>(bytes);
  ASSERT_TRUE(message) << "the server sent a malformed message";
  if (auto* changes = std::get_if<Changes>(&*message)) {
    changes_.push_back(std::move(*changes));
  } else {
    inbox_.push_back(std::move(*message));
  }
}

bool RawClient::wait_until(const std::function<bool()>& done, Clock::duration patience) {
  const auto keep_running = asio::make_work_guard(io_);
  io_.restart();
  const Clock::time_point deadline = Clock::now() + patience;
  while (!done() && !closed_ && Clock::now() < deadline) io_.run_one_until(deadline);
  return done();
}

void RawClient::send(const ToServer& message) { connection_->send(encode(message)); }

std::optional<ToClient> RawClient::receive(Clock::duration patience) {
  if (!wait_until([this] { return !inbox_.empty(); }, patience)) return std::nullopt;
  std::optional<ToClient> message = std::move(inbox_.front());
  inbox_.pop_front();
  return message;
}

bool RawClient::is_dropped(Clock::duration patience) {
  return wait_until([this] { return closed_; }, patience);
}

bool RawClient::begin_session(std::optional<Hello> hello) {
  std::random_device random;
  if (!hello) {
    hello.emplace();
    hello->session = SessionId{uint64_t{random()} << 32 | random()};
    hello->connection = 1;
  }
  session_ = hello->session;
  send(*hello);
  const std::optional<ToClient> answer = receive();
  if (!answer || !std::holds_alternative<Welcome>(*answer)) return false;
  welcome_ = std::get<Welcome>(*answer);
  next_number_ = static_cast<uint64_t>(ask(LeaseInos{}).lease.value_or(Ino::none));
  if (next_number_ == 0) return false;
  begin_stream();
  return true;
}

Reply RawClient::ask(Request::Question question, bool wants_office_keys) {
  send(Request{++last_request_, std::move(question), false, wants_office_keys});
  for (Reply all;;) {
    std::optional<ToClient> message = receive();
    Reply* const reply = message ? std::get_if<Reply>(&*message) : nullptr;
    if (!reply) {
      all.error = EIO;
      return all;
    }
    join(all, *reply);
    all = std::move(*reply);
    if (!all.more) return all;
  }
}

Inode RawClient::look_up(std::string_view path) {
  FetchPath question{.folder = Ino::root};
  for (const auto name : std::views::split(path, '/')) {
    question.names.emplace_back(name.begin(), name.end());
  }
  const std::vector<Inode> told = ask(question).facts.inodes;
  return told.size() == question.names.size() + 1 ? told.back() : Inode{};
}

StreamId RawClient::begin_stream() {
  last_batch_ = 0;
  return stream_ = StreamId{next_number_++};
}

Batch RawClient::next_batch(const std::vector<Step>& steps) {
  return {.stream = stream_, .id = ++last_batch_, .steps = encode_steps(steps)};
}

int RawClient::outcome() {
  std::optional<ToClient> message = receive();
  if (!message || !std::holds_alternative<Judgement>(*message)) return kNoAnswer;
  judgement_ = std::get<Judgement>(std::move(*message));
  const Verdict& verdict = judgement_.verdict;
  if (verdict.outcome == Verdict::Outcome::passed) return 0;
  if (verdict.conflicts.empty()) return kSkipped;
  const int error = verdict.conflicts.back().error;
  return error != 0 ? error : kWrongGuess;
}

int RawClient::run(const std::vector<Step>& steps) {
  std::vector<Step> timed = steps;
  for (Step& step : timed) {
    auto* const mutation = std::get_if<Mutation>(&step);
    if (mutation && mutation->time == 0) mutation->time = wall_time().count();
  }
  send(next_batch(timed));
  return outcome();
}

Ino RawClient::create(Ino folder, std::string_view name, uint32_t mode, std::string_view content) {
  const Ino ino = new_ino();
  Mutation creation{.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = mode};
  if (S_ISLNK(mode)) creation.data = content;
  std::vector<Step> steps = {creation};
  if (S_ISREG(mode) && !content.empty()) {
    steps.emplace_back(Mutation{.verb = Verb::write, .ino = ino, .data = content});
  }
  EXPECT_EQ(run(steps), 0) << "creating " << name;
  return ino;
}

}  // namespace ahead::hostile
