#include "hostile/lab.h"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::hostile {
namespace {

std::string programs_folder() {
  if (const char* const chosen = std::getenv("AHEAD_BIN")) return std::filesystem::absolute(chosen);
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "bin";
}

std::string must_succeed(const std::string& script) {
  const Output output = shell(script);
  EXPECT_EQ(output.status, 0) << script << ": " << output.text;
  return output.text;
}

}  // namespace

Output shell(const std::string& script) {
  const std::string whole =
      concat("exec 2>&1 </dev/null; PATH='", programs_folder(), "':$PATH; ", script);
  FILE* const pipe = popen(whole.c_str(), "re");
  AHEAD_CHECK(pipe);
  Output output;
  for (int byte = 0; (byte = std::fgetc(pipe)) != EOF;) output.text += static_cast<char>(byte);
  const int status = pclose(pipe);
  output.status = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  return output;
}

Lab::Lab(int servers, const std::string& options)
    : servers_(servers), top_(testing::TempDir() + "ahead-XXXXXX") {
  AHEAD_CHECK(mkdtemp(top_.data()));
  folder_ = top_ + "/lab";
  scratch_ = top_ + "/scratch";
  AHEAD_CHECK(make_folder(scratch_));
  command("up", concat("--servers ", servers, " --owner ", getpid(), " ", options));
  const Mutation open_to_all{
      .verb = Verb::set_attributes, .flags = Mutation::kSetMode, .ino = Ino::root, .mode = 01777};
  EXPECT_EQ(session("root", "0:0")->run({open_to_all}), 0);
}

Lab::~Lab() {
  for (int server = 1; server <= servers_; server++) {
    const auto crash = testing::ContainsRegex("internal error at|terminate called|Sanitizer");
    EXPECT_THAT(log(server), testing::Not(crash));
  }
  command("down");
  std::ignore = remove_tree(top_);
}

std::string Lab::command(const std::string& verb, const std::string& words) const {
  return must_succeed(concat("ahead-lab ", verb, " ", folder_, " ", words));
}

int Lab::leader() const {
  return servers_ == 1 ? 1 : std::stoi(command("server", "leader number"));
}

std::string Lab::address(int server) const {
  const Result<std::string> line = read_file(concat(folder_, "/addresses/", server));
  AHEAD_CHECK(line);
  return line->substr(0, line->find('\n'));
}

std::string Lab::log(int server) const {
  const Result<std::string> text = read_file(concat(folder_, "/server-", server, "/log"));
  return text ? *text : "";
}

void Lab::add_user(const std::string& name, const std::string& ids) {
  const std::string out = concat(top_, "/user-", ++issued_);
  must_succeed(concat("ahead user add ", folder_, " ", name, " --ids ", ids, " --out ", out));
  credentials_[name] = out + "/credentials";
}

void Lab::revoke(const std::string& name) const {
  must_succeed(concat("ahead user revoke ", folder_, " ", name));
}

std::unique_ptr<RawClient> Lab::connect(const std::string& name, int server) const {
  return std::make_unique<RawClient>(credentials(name), address(server));
}

std::unique_ptr<RawClient> Lab::session(const std::string& name, const std::string& ids) {
  if (!ids.empty()) add_user(name, ids);
  std::unique_ptr<RawClient> client = connect(name, leader());
  EXPECT_TRUE(client->begin_session()) << "the sequencer did not welcome " << name;
  return client;
}

void Lab::mount(const std::string& name, const std::string& ids, const std::string& options) {
  command("client", concat(name, " --rtt 0ms --user ", ids, " ", options));
}

Output Lab::on_mount(const std::string& name, const std::string& script) const {
  return shell(concat("cd ", folder_, "/", name, "/mnt || exit; ", script));
}

}  // namespace ahead::hostile
