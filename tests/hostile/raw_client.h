// A client that sends exactly what a test tells it to. The stock client keeps the protocol's rules
// and checks permissions before it asks, so it cannot show what the servers do with a user who
// does neither. This one has a user's real credentials, and no cache, retries or failover.
//
// Each RawClient has its own connection and event loop, and its calls block. A test may therefore
// give one to each of its threads, such as an attacker and a bystander.
#pragma once

#include <asio/io_context.hpp>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "wire/net/connection.h"
#include "wire/protocol/messages.h"
#include "wire/protocol/steps.h"

namespace ahead::hostile {

using namespace std::chrono_literals;

// How long a call waits for the server. Only a defect makes it run out.
inline constexpr Clock::duration kPatience = 90s;

// What RawClient::outcome() returns besides 0, for a batch that passed, and a mutation's errno.
inline constexpr int kWrongGuess = -1, kSkipped = -2, kNoAnswer = -3;

std::string encode_steps(const std::vector<Step>& steps);

class RawClient {
 public:
  // Only connects. Fetches and the change stream need no more than that, on any server.
  RawClient(const std::string& credentials_folder, const std::string& address);
  RawClient(const RawClient&) = delete;
  ~RawClient();

  // Says Hello, and leases numbers for inodes and streams. False unless the sequencer welcomes it.
  // By default the session is a new one.
  bool begin_session(std::optional<Hello> hello = {});
  const Welcome& welcome() const { return welcome_; }
  SessionId session() const { return session_; }

  // Single messages. receive() sets the change stream's messages aside in changes(), and is empty
  // if the connection closes or nothing else comes in time.
  void send(const ToServer& message);
  std::optional<ToClient> receive(Clock::duration patience = kPatience);
  // Whether the server closes the connection in time. What it says meanwhile is dropped.
  bool is_dropped(Clock::duration patience = kPatience);
  Connection& connection() { return *connection_; }

  // All the replies to the question, joined into one. Its error is EIO if the answer never ends.
  Reply ask(Request::Question question, bool wants_office_keys = false);
  // The inode at a path such as "a/b". Its number is Ino::none if the server does not tell it.
  Inode look_up(std::string_view path);

  Ino new_ino() { return Ino{next_number_++}; }
  // Later batches go in a new stream.
  StreamId begin_stream();
  StreamId stream() const { return stream_; }
  // The stream's next batch, for a test that wants to alter it or to send it itself.
  Batch next_batch(const std::vector<Step>& steps);
  // Waits for the next verdict, which judgement() then holds.
  int outcome();
  const Judgement& judgement() const { return judgement_; }
  // Sends one batch and returns its outcome(). Mutations without a time get the present one.
  int run(const std::vector<Step>& steps);
  // Makes a folder, a symlink, or a file with that content. The test fails if that is refused.
  Ino create(Ino folder, std::string_view name, uint32_t mode, std::string_view content = {});

  std::vector<Changes>& changes() { return changes_; }
  // Runs the event loop until `done` holds, and returns whether it does.
  bool wait_until(const std::function<bool()>& done, Clock::duration patience = kPatience);
  // Every message that the server has sent, one after another, to search for secrets.
  const std::string& transcript() const { return transcript_; }
  bool has_heard(std::string_view text) const { return transcript_.find(text) != text.npos; }

 private:
  void take(const std::string& bytes);

  asio::io_context io_;
  std::shared_ptr<Connection> connection_;
  bool closed_ = false;
  std::deque<ToClient> inbox_;
  std::vector<Changes> changes_;
  std::string transcript_;

  Welcome welcome_;
  SessionId session_{};
  uint64_t next_number_ = 0;
  StreamId stream_{};
  uint64_t last_batch_ = 0;
  uint64_t last_request_ = 0;
  Judgement judgement_;
};

}  // namespace ahead::hostile
