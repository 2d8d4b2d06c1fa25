#include "tools/lab/lab.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/config/config.h"
#include "base/durable.h"
#include "base/log.h"

namespace ahead::tools::lab {

Result<Lab> Lab::open(const std::string& folder) {
  std::error_code missing;
  const auto path = std::filesystem::canonical(folder + "/lab.toml", missing);
  if (missing) return Error{ENOENT, folder + " is not a lab: make one with `ahead-lab up`"};
  auto file = ConfigFile::open(path);
  AHEAD_TRY(file);
  Lab lab{.folder = path.parent_path()};
  file->require("network", lab.network);
  file->require("servers", lab.servers);
  file->read("groups", lab.groups);
  file->require("peers_relayed", lab.peers_relayed);
  file->read("has_second_site", lab.has_second_site);
  file->read("is_second_site", lab.is_second_site);
  file->read("numbers_before", lab.numbers_before);
  AHEAD_TRY(file->finish());
  return lab;
}

Status Lab::save() const {
  std::vector<std::string> lines = {concat("network = '", network, "'"),
                                    concat("servers = ", servers), concat("groups = ", groups),
                                    concat("peers_relayed = ", std::boolalpha, peers_relayed)};
  if (has_second_site) lines.emplace_back("has_second_site = true");
  if (is_second_site) lines.emplace_back("is_second_site = true");
  if (numbers_before != 0) lines.push_back(concat("numbers_before = ", numbers_before));
  return write_toml(path("lab.toml"), lines);
}

std::vector<std::string> Lab::clients() const {
  auto names = list_folder(folder);
  if (!names) return {};
  std::erase_if(*names, [this](const std::string& name) {
    return ::access(path(name + "/client.toml").c_str(), F_OK) != 0;
  });
  return *names;
}

Lab Lab::second_site() const {
  return {.folder = path("standby"),
          .network = network,
          .servers = servers,
          .groups = groups,
          .is_second_site = true};
}

Status write_toml(const std::string& path, const std::vector<std::string>& lines) {
  std::string text;
  const auto key_of = [](const std::string& line) {
    return line.substr(0, line.find_first_of(" ="));
  };
  for (auto line = lines.begin(); line != lines.end(); ++line) {
    if (std::ranges::count(line + 1, lines.end(), key_of(*line), key_of) == 0) text += *line + "\n";
  }
  return replace_file(path, text);
}

}  // namespace ahead::tools::lab
