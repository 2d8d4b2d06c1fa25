#include "client/daemon/config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace ahead::client {
namespace {

Result<ClientConfig> load(const std::string& line) {
  const std::string path = testing::TempDir() + "client-config-" + std::to_string(::getpid());
  std::ofstream(path) << "mount='m'\nfolder='f'\ncredentials='c'\nservers=['fs:7440']\n" << line;
  auto config = ClientConfig::load(path);
  ::unlink(path.c_str());
  return config;
}

TEST(ClientConfig, RoundsItsPatienceUp) {
  EXPECT_EQ(load("patience='500ms'")->patience.count(), 1);
  EXPECT_EQ(load("patience='2s'")->patience.count(), 2);
}

TEST(ClientConfig, RefusesTwoProgramsInOneName) {
  const auto config = load("plain_programs=['gdb, strace']");
  ASSERT_FALSE(config);
  EXPECT_THAT(config.error().message, testing::HasSubstr("one program's name"));
}

}  // namespace
}  // namespace ahead::client
