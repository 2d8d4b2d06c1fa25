#include "client/office/office_link.h"

#include <asio/connect.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/post.hpp>

#include "base/log.h"
#include "client/office/encryption.h"
#include "wire/net/address.h"

namespace ahead::client::office {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestSilence = 2000ms;
constexpr auto kLongestWait = 60s;
constexpr auto kConnectEvery = 5s;

}  // namespace

OfficeLink::OfficeLink(asio::io_context& io, std::string address)
    : io_(io), address_(std::move(address)), resolver_(io), timer_(io) {
  if (!address_.empty()) connect();
}

void OfficeLink::connect() {
  using asio::ip::tcp;
  if (address_.starts_with('/')) {
    asio::local::stream_protocol::socket socket(io_);
    std::error_code error;
    socket.connect(address_, error);
    return error ? connect_later() : begin(std::move(socket));
  }
  const auto address = Address::parse(address_);
  if (!address) return log_warning("office cache: ", address.error().message);
  const auto socket = std::make_shared<tcp::socket>(io_);
  const auto on_connect = [this, socket](std::error_code error, const tcp::endpoint&) {
    if (error) return connect_later();
    socket->set_option(tcp::no_delay(true), error);
    log_info("using the office cache at ", address_);
    begin(std::move(*socket));
  };
  resolver_.async_resolve(address->host, std::to_string(address->port),
                          [=, this](std::error_code error, tcp::resolver::results_type found) {
                            if (error) return connect_later();
                            asio::async_connect(*socket, found, on_connect);
                          });
}

void OfficeLink::begin(PlainSocket::Socket socket) {
  socket_ = std::make_shared<PlainSocket>(std::move(socket));
  socket_->start({[this](std::string_view bytes) { return receive(bytes); }, [this] { lost(); }});
}

void OfficeLink::connect_later() {
  timer_.expires_after(kConnectEvery);
  timer_.async_wait([this](std::error_code) { connect(); });
}

void OfficeLink::get(std::span<const Hash> secrets, OnAnswers on_answers) {
  if (gets_.empty()) {
    last_heard_ = Clock::now();
    watch();
  }
  for (size_t first = 0; first < secrets.size(); first += kMaxLabels) {
    Get get{.id = ++last_id_};
    OpenGet& open = gets_[get.id] = {first, {}, on_answers, Clock::now()};
    for (const Hash& secret :
         secrets.subspan(first, std::min(kMaxLabels, secrets.size() - first))) {
      open.unanswered[get.labels.size()] = secret;
      get.labels.push_back(label_of(secret));
    }
    socket_->send(encode(ToOffice(std::move(get))));
  }
}

void OfficeLink::put(const Hash& secret, std::string_view blob) {
  if (puts_.empty()) asio::post(io_, [this] { flush_puts(); });
  const bool fits = !blob.empty() && blob.size() < kMaxBlobBytes - kKiB;
  puts_.push_back({label_of(secret), fits ? encrypt(secret, blob) : ""});
  put_bytes_ += puts_.back().encrypted.size();
  if (put_bytes_ > kMiB) flush_puts();
}

void OfficeLink::flush_puts() {
  if (socket_ && !puts_.empty()) socket_->send(encode(ToOffice(std::move(puts_))));
  puts_.clear();
  put_bytes_ = 0;
}

bool OfficeLink::receive(std::string_view bytes) {
  last_heard_ = Clock::now();
  bytes_received_ += bytes.size();
  const auto got = decode<Got>(bytes);
  if (!got) return false;
  const auto open = gets_.find(got->id);
  if (open == gets_.end()) return true;
  std::vector<Answer> answers;
  for (const Found& found : got->found) {
    if (const auto asked = open->second.unanswered.extract(found.index)) {
      answers.push_back(
          {open->second.first_index + found.index, decrypt(asked.mapped(), found.encrypted)});
    }
  }
  const OnAnswers on_answers = open->second.on_answers;
  if (open->second.unanswered.empty()) gets_.erase(open);
  if (!answers.empty()) on_answers(std::move(answers));
  return true;
}

void OfficeLink::watch() {
  timer_.expires_after(kLongestSilence / 4);
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled || gets_.empty()) return;
    const Clock::time_point now = Clock::now();
    if (now - last_heard_ < kLongestSilence && now - gets_.begin()->second.sent < kLongestWait) {
      return watch();
    }
    socket_->close();
  });
}

void OfficeLink::lost() {
  log_warning("lost the office cache at ", address_);
  socket_.reset();
  for (const auto& [id, open] : std::exchange(gets_, {})) {
    std::vector<Answer> answers;
    for (const auto& [index, secret] : open.unanswered)
      answers.push_back({open.first_index + index});
    open.on_answers(std::move(answers));
  }
  connect_later();
}

}  // namespace ahead::client::office
