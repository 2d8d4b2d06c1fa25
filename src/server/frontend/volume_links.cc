#include "server/frontend/volume_links.h"

#include <asio/post.hpp>

namespace ahead::server {
namespace {

using namespace std::chrono_literals;

constexpr auto kTick = 50ms;
constexpr auto kSuspiciousSilence = 250ms;  // a sequencer with open questions sends heartbeats
constexpr auto kDeadSilence = 3s;
constexpr auto kSearchOutlastsQuestions = 1s;

bool is_for_a_batch(const VolumeQuestion& question) {
  return std::holds_alternative<CheckGuesses>(question.body) ||
         std::holds_alternative<AwaitBatch>(question.body);
}

}  // namespace

void VolumeLinks::start(OnNews on_news) {
  asio::post(io_, [self = shared_from_this(), on_news = std::move(on_news)] {
    self->on_news_ = on_news;
    for (const auto& [volume, link] : self->links_) self->search(volume);
  });
}

void VolumeLinks::send(VolumeId volume, FromVolume message) {
  asio::post(io_, [self = shared_from_this(), volume, message = std::move(message)]() mutable {
    if (!self->is_stopped_) self->transmit(volume, std::move(message));
  });
}

void VolumeLinks::stop() {
  asio::post(io_, [self = shared_from_this()] {
    self->is_stopped_ = true;
    self->timer_.cancel();
    for (auto& [volume, link] : self->links_) {
      for (Line& line : link.lines) self->close(volume, line);
    }
  });
}

void VolumeLinks::transmit(VolumeId volume, FromVolume message) {
  Link& link = links_[volume];
  if (!message.questions.empty()) {
    link.last_asked = Clock::now();
    // A volume that is asleep counts on no read lock, and a thousand may once have had some.
    if (std::ranges::any_of(message.questions, is_for_a_batch)) link.last_needed = link.last_asked;
    if (!link.unanswered_since) link.unanswered_since = link.last_asked;
    if (link.lines.empty() && !is_ticking_) search(volume);
    if (!std::exchange(is_ticking_, true)) keep_ticking();
  }
  if (link.current) link.current->connection->send(encode(ToServer{std::move(message)}));
}

void VolumeLinks::keep_ticking() {
  timer_.expires_after(kTick);
  timer_.async_wait([self = shared_from_this()](std::error_code) {
    const Clock::time_point now = Clock::now();
    self->is_ticking_ = false;
    for (auto& [volume, link] : self->links_) {
      if (self->is_stopped_ || now - link.last_asked > kSearchOutlastsQuestions) {
        for (Line& line : link.lines) {
          if (!link.current) self->close(volume, line);
        }
        continue;
      }
      self->is_ticking_ = true;
      if (!link.current || now - link.unanswered_since.value_or(now) > kSuspiciousSilence)
        self->search(volume);
    }
    if (self->is_ticking_) self->keep_ticking();
  });
}

void VolumeLinks::search(VolumeId volume) {
  if (!on_news_ || is_stopped_) return;
  Link& link = links_.at(volume);
  const Clock::time_point now = Clock::now();
  for (const std::string& address : directory_.servers_of(volume)) {
    const auto is_there = [&](const Line& line) {
      return line.address == address && !line.is_closed;
    };
    if (std::ranges::none_of(link.lines, is_there)) open(volume, address);
  }
  for (Line& line : link.lines) {
    if (line.silent_since) {
      if (now - *line.silent_since > kDeadSilence) close(volume, line);
    } else {
      line.silent_since = now;
      line.connection->send(
          encode(ToServer{Ping{.lets_sleep = now - link.last_needed > kDeadSilence}}));
    }
  }
}

void VolumeLinks::open(VolumeId volume, const std::string& address) {
  Line& line = links_.at(volume).lines.emplace_back(Line{.address = address});
  const auto self = shared_from_this();
  line.connection =
      dial(io_, tls_, address,
           {.on_open = [] {},
            .on_message = [self, volume,
                           &line](const std::string& bytes) { self->receive(volume, line, bytes); },
            .on_drained = [] {},
            .on_close =
                [self, volume, &line](const Error&) {
                  self->close(volume, line);
                  self->links_.at(volume).lines.remove_if(
                      [&](const Line& other) { return &other == &line; });
                }});
}

void VolumeLinks::receive(VolumeId volume, Line& line, const std::string& bytes) {
  if (line.is_closed) return;
  Link& link = links_.at(volume);
  line.silent_since.reset();
  auto message = decode<ToClient>(bytes);
  if (auto* const answer = message ? std::get_if<ToVolume>(&*message) : nullptr) {
    link.unanswered_since.reset();
    return on_news_(volume, std::move(*answer));
  }
  const Pong* const pong = message ? std::get_if<Pong>(&*message) : nullptr;
  if (!pong || (&line == link.current && pong->epoch != link.epoch)) return close(volume, line);
  if (pong->epoch == 0 || (link.current && pong->epoch <= link.epoch)) return;
  if (link.current) close(volume, *link.current);
  link.current = &line;
  link.epoch = pong->epoch;
  link.unanswered_since.reset();
  on_news_(volume, std::nullopt);
}

void VolumeLinks::close(VolumeId volume, Line& line) {
  if (std::exchange(line.is_closed, true)) return;
  line.connection->close();
  Link& link = links_.at(volume);
  if (link.current != &line) return;
  link.current = nullptr;
  if (!is_stopped_) on_news_(volume, std::nullopt);
}

}  // namespace ahead::server
