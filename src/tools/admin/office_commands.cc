#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>

#include "base/config/config.h"
#include "base/log.h"
#include "base/program.h"
#include "client/office/office_cache.h"
#include "tools/admin/commands.h"

namespace ahead::tools {
namespace {

Status run_office_cache(const Arguments& arguments) {
  if (!arguments.has("--config")) return Error{EINVAL, "--config is required"};
  auto file = ConfigFile::open(arguments.text("--config"));
  AHEAD_TRY(file);
  std::string listen, folder;
  uint64_t capacity = 100 * kGiB;
  file->require("listen", listen);
  file->require_path("folder", folder);
  file->read_size("cache_size", capacity);
  AHEAD_TRY(file->finish());

  allow_many_descriptors();
  const auto cache = client::Cache::open(folder + "/cache", capacity);
  AHEAD_TRY(cache);
  asio::io_context io(1);
  client::office::OfficeCache office(io, **cache);
  const auto port = office.listen(listen);
  AHEAD_TRY(port);
  (*cache)->restore("office");
  asio::signal_set ending(io, SIGTERM, SIGINT);
  ending.async_wait([&](std::error_code, int) { io.stop(); });
  log_info("listening on port ", *port);
  announce_ready();
  io.run();
  return (*cache)->save(true);
}

}  // namespace

std::vector<Command> office_commands() {
  return {{"office-cache",
           "Run a cache that the clients of one office share",
           {{"--config FILE", "Its TOML file"}},
           run_office_cache}};
}

}  // namespace ahead::tools
