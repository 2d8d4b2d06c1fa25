#include "base/config/config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace ahead {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;

struct Settings {
  std::string data;
  uint16_t port = 1;
  uint64_t cache = 0;
  std::chrono::milliseconds patience{};
  std::vector<std::string> peers;
};

Result<Settings> load(const std::string& text) {
  const std::string path = testing::TempDir() + "config-" + std::to_string(::getpid());
  std::ofstream(path) << text;
  auto file = ConfigFile::open(path);
  ::unlink(path.c_str());
  AHEAD_TRY(file);
  Settings settings;
  file->require_path("data", settings.data);
  file->read("port", settings.port);
  file->read_size("cache", settings.cache);
  file->read("cluster.patience", settings.patience);
  file->read("cluster.peers", settings.peers);
  AHEAD_TRY(file->finish());
  return settings;
}

std::string mistake(const std::string& text) { return load(text).error().message; }

TEST(Config, ReadsEachKindOfValue) {
  const auto settings = load("data='d'\ncache='1.5KiB'\n[cluster]\npatience='2s'\npeers=['a']");
  ASSERT_TRUE(settings);
  EXPECT_EQ(settings->data, testing::TempDir() + "d");
  EXPECT_EQ(settings->port, 1);
  EXPECT_EQ(settings->cache, 1536);
  EXPECT_EQ(settings->patience, 2s);
  EXPECT_THAT(settings->peers, testing::ElementsAre("a"));
}

TEST(Config, ReadsWhatWindowsSavesOrSaysWhatItHasDone) {
  const auto settings = load("\ufeffdata = 'd' \r\n\r\n\tcache=\"1.5 kib\"\r\nport = 7");
  ASSERT_TRUE(settings);
  EXPECT_EQ(settings->cache, 1536);
  EXPECT_EQ(settings->port, 7);
  EXPECT_THAT(mistake({"\xff\xfep\0=\0", 6}), HasSubstr("UTF-16"));
  EXPECT_THAT(mistake("port=1\ndata = \u201cd\u201d"), HasSubstr(":2: this line has a curly"));
  EXPECT_THAT(mistake("data\u00a0= 'd'"), HasSubstr(":1: this line has a no-break space"));
  EXPECT_THAT(mistake("data='d'\rport=1\r"), HasSubstr("a carriage return"));
  EXPECT_THAT(mistake("port=1\r\ndata = /var/lib\r\n"), EndsWith("in `data = /var/lib`"));
}

TEST(Config, RefusesAPathThatOnlyAShellWouldUnderstand) {
  for (const std::string path : {"$HOME/d", "${HOME}/d", "/scratch/$USER"})
    EXPECT_THAT(mistake("data='" + path + "'"), HasSubstr(":1: 'data' has a variable"));
  EXPECT_THAT(mistake("data='~ann/d'"), HasSubstr("~USER"));
  EXPECT_THAT(mistake("data=' /d'"), HasSubstr("a space"));
  EXPECT_EQ(load("data='/home/host$/d~'")->data, "/home/host$/d~");
  ::setenv("HOME", "/home/ann", 1);
  EXPECT_EQ(load("data='~'")->data, "/home/ann");
}

TEST(Config, RefusesASmallSizeWithoutAUnit) {
  for (const std::string size : {"64", "'64'"})
    EXPECT_THAT(mistake("data='d'\ncache=" + size), HasSubstr(":2: 'cache' needs a unit"));
  EXPECT_THAT(mistake("data='d'\ncache=-1"), HasSubstr("must be a size"));
  EXPECT_EQ(load("data='d'\ncache='64B'")->cache, 64);
  EXPECT_EQ(load("data='d'\ncache=0")->cache, 0);
  EXPECT_EQ(load("data='d'\ncache=1073741825")->cache, 1073741825);
}

TEST(Config, NamesTheLineOfAMistake) {
  EXPECT_THAT(mistake("\ndta='d'"), EndsWith(":2: unknown key 'dta'"));
  EXPECT_THAT(mistake("data='d'\n[cluster]\npears=[]"),
              EndsWith(":3: unknown key 'cluster.pears'"));
  EXPECT_THAT(mistake("data='d'\nport=70000"), HasSubstr(":2: 'port' must be a whole number"));
  EXPECT_THAT(mistake("data='d'\ncache='lots'"), HasSubstr(":2: 'cache' must be a size"));
  EXPECT_THAT(mistake("data='d'\n\nport="), HasSubstr(":3: "));
  EXPECT_THAT(mistake(""), EndsWith(": 'data' is missing"));
}

}  // namespace
}  // namespace ahead
