#include "server/frontend/share_clock.h"

#include <mutex>

#include "wire/protocol/messages.h"

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr auto kAskEvery = 100ms;
constexpr auto kSuspiciousSilence = 250ms;  // then every server of the root volume is asked
constexpr auto kDeadSilence = 3s;
constexpr int kMostRoundsInVain = 20;
// A group must be able to start while the first is down.
constexpr auto kWaitAtStart = 2s;

Time steady_time() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }

}  // namespace

std::shared_ptr<const ShareClock> ShareClock::of(const Directory& directory,
                                                 std::shared_ptr<Tls> tls) {
  static std::mutex mutex;
  static std::map<const Directory*, std::weak_ptr<const ShareClock>> all;
  const std::lock_guard lock(mutex);
  std::shared_ptr<const ShareClock> clock = all[&directory].lock();
  if (!clock) all[&directory] = clock = std::make_shared<ShareClock>(directory, std::move(tls));
  return clock;
}

ShareClock::ShareClock(const Directory& directory, std::shared_ptr<Tls> tls)
    : directory_(directory), tls_(std::move(tls)), thread_([this] {
        pthread_setname_np(pthread_self(), "share clock");
        keep_asking();
        io_.run();
      }) {}

ShareClock::~ShareClock() {
  io_.stop();
  thread_.join();
}

bool ShareClock::is_set() const { return was_told_ || Clock::now() > started_ + kWaitAtStart; }

Time ShareClock::now() const { return was_told_ ? steady_time() + offset_ : wall_time().count(); }

bool ShareClock::is_checked_since(Clock::time_point then) const {
  return rounds_in_vain_ == kMostRoundsInVain ||
         std::chrono::nanoseconds(checked_) >= then.time_since_epoch();
}

void ShareClock::keep_asking() {
  if (rounds_in_vain_ < kMostRoundsInVain) rounds_in_vain_++;
  if (Clock::now() - heard_ < kSuspiciousSilence) {
    ask(sequencer_);
  } else {
    for (const std::string& address : directory_.servers_of(VolumeId::root)) ask(address);
  }
  timer_.expires_after(kAskEvery);
  timer_.async_wait([this](std::error_code) { keep_asking(); });
}

void ShareClock::ask(const std::string& address) {
  Line& line = lines_[address];
  if (line.silent_since) {
    if (Clock::now() - *line.silent_since > kDeadSilence) line.connection->close();
    return;
  }
  if (!line.connection) {
    line.connection = dial(io_, tls_, address,
                           {.on_message = std::bind_front(&ShareClock::hear, this, address),
                            .on_close = [this, address](const Error&) { lines_.erase(address); }});
  }
  line.silent_since = Clock::now();
  line.connection->send(encode(ToServer{Ping{steady_time()}}));
}

void ShareClock::hear(const std::string& address, const std::string& bytes) {
  lines_.at(address).silent_since.reset();
  const auto message = decode<ToClient>(bytes);
  const Pong* const pong = message ? std::get_if<Pong>(&*message) : nullptr;
  if (!pong || pong->epoch == 0) return;
  // One that has been deposed may not know yet.
  if (pong->epoch < epoch_ && Clock::now() - heard_ < kDeadSilence) return;
  sequencer_ = address;
  epoch_ = pong->epoch;
  heard_ = Clock::now();
  // It read its clock between our two readings. The offset moves no further than it must to fit
  // that, so a slow answer does not disturb it, and clocks that agree stay exactly as they are.
  const Time steady = steady_time(), offset = was_told_ ? +offset_ : wall_time().count() - steady;
  offset_ = std::clamp(offset, pong->now - steady, pong->now - std::min(pong->sent, steady));
  was_told_ = true;
  checked_ = std::min(pong->sent, steady);
  rounds_in_vain_ = 0;
}

}  // namespace ahead::server
