#include "client/link/packer.h"

#include <asio/post.hpp>

namespace ahead::client {

void Packer::send(std::shared_ptr<Connection> connection, std::function<std::string()> make) {
  std::promise<void> sent;
  std::shared_future<void> earlier = std::exchange(latest_, sent.get_future());
  asio::post(threads_, [connection = std::move(connection), make = std::move(make),
                        earlier = std::move(earlier), sent = std::move(sent)]() mutable {
    Message message(make());
    if (earlier.valid()) earlier.wait();
    connection->send(std::move(message), Lane::bulk);
    sent.set_value();
  });
}

}  // namespace ahead::client
