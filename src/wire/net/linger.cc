#include "wire/net/linger.h"

#include <asio/steady_timer.hpp>
#include <atomic>

#include "base/program.h"

namespace ahead::inline wire {
namespace {

constexpr std::chrono::seconds kPatience(15);
// No listener counts these among its connections. A crowd that is being refused, and is slow to
// hang up, must not take the descriptors that the store needs.
constexpr size_t kMostLingering = 256;

std::atomic<size_t> lingering = 0;

struct Lingering {
  ~Lingering() { lingering--; }

  asio::ip::tcp::socket socket;
  asio::steady_timer deadline{socket.get_executor(), kPatience};
  std::array<char, 1024> discarded{};
};

void discard_input(const std::shared_ptr<Lingering>& state) {
  state->socket.async_read_some(asio::buffer(state->discarded), [state](auto error, size_t) {
    if (!error) return discard_input(state);
    state->deadline.cancel();
  });
}

}  // namespace

void close_gently(asio::ip::tcp::socket socket) {
  std::error_code ignored;
  socket.shutdown(asio::socket_base::shutdown_send, ignored);
  if (lingering >= std::min(kMostLingering, most_descriptors() / 32)) return;
  lingering++;
  const std::shared_ptr<Lingering> state(new Lingering{std::move(socket)});
  state->deadline.async_wait([state](std::error_code error) { state->socket.close(error); });
  discard_input(state);
}

}  // namespace ahead::inline wire
