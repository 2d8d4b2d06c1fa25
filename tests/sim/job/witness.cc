#include "sim/job/witness.h"

#include <fcntl.h>

#include <filesystem>

namespace ahead::sim {
namespace {

using Kind = Call::Kind;

// A program's write is "<NUMBER>". One that has been partly overwritten no longer counts.
std::vector<std::string> whole_writes_in(std::string_view bytes) {
  std::vector<std::string> writes;
  for (size_t at = 0; (at = bytes.find('<', at)) != bytes.npos; at++) {
    const size_t end = bytes.find_first_not_of("0123456789", at + 1);
    if (end != bytes.npos && bytes[end] == '>') writes.emplace_back(bytes.substr(at, end + 1 - at));
  }
  return writes;
}

}  // namespace

Witness::Witness(Files& files, const Daemon& daemon) : files_(files), daemon_(daemon) {
  std::filesystem::create_directory(host_path("/local"));
  put_file(kFullOnDisk, "");
  files_.limit_size(kFullOnDisk, kRoom);
  if (workload().full_output) make_beacon();
  if (!workload().broken_pipe) return;
  after(delay_of(20 * kMillisecond), [this] {
    trace("the inherited pipe's reader goes away");
    broken_at_ = history().tick();
    files_.unwatch(breaking_pipe_.get());
    breaking_pipe_ = Fd();
    files_.announce_change();
  });
}

// There are only so many, or a process that looks for the next could be rolled back for ever.
void Witness::make_beacon() {
  constexpr size_t kBeacons = 12;
  std::vector<Time>& beacons = history().beacons;
  put_file(beacon(std::ssize(beacons)), "");
  beacons.push_back(history().tick());
  if (beacons.size() < kBeacons)
    after(delay_of(4 * kMillisecond + 2 * daemon_.round_trip()), [this] { make_beacon(); });
}

// As if another writer filled the pipe and its reader emptied it. Now and then it stays full for
// longer than the supervisor waits.
void Witness::vary_room() {
  constexpr int kSureBytes = 28 * kKiB;
  const int room = one_of({0, 10, 30, 30, 100, kSureBytes});
  files_.set_unread(output_.get(), kSureBytes - room);
  after(percent(5) ? 300 * kMillisecond : delay_of(10 * kMillisecond), [this] { vary_room(); });
}

std::shared_ptr<Fd> Witness::listen(Fd& reader, std::function<void(std::string_view)> heard) {
  int ends[2];
  expect(::pipe(ends) == 0, "cannot make a pipe");
  reader = Fd(ends[0]);
  files_.watch(ends[0], [fd = ends[0], heard] {
    char bytes[64 * kKiB];
    std::string_view text(bytes, std::max(0L, ::read(fd, bytes, sizeof bytes)));
    if (text.empty()) return false;
    for (size_t end; !text.empty(); text.remove_prefix(end)) {
      end = std::min(text.find('\n'), text.size() - 1) + 1;
      heard(text.substr(0, end));
    }
    return true;
  });
  return std::make_shared<Fd>(ends[1]);
}

DescriptorTable Witness::descriptors() {
  DescriptorTable table{.current_folder = kMount};
  table.add({std::make_shared<Fd>(::open("/dev/null", O_RDONLY))});
  table.add({listen(output_, [this](std::string_view line) { hear_output(line); })});
  table.add({listen(errors_, [](std::string_view line) { fail_with(concat("it says: ", line)); })});
  table.add({listen(breaking_pipe_, [this](std::string_view line) { received_.emplace(line); })},
            kBreakingPipeFd);
  if (workload().full_output) vary_room();
  return table;
}

// A line names its process's last write to the share.
void Witness::hear_output(std::string_view line) {
  trace("shown: ", line.substr(0, line.size() - 1));
  const size_t start = line.find('>') + 1;
  const std::string write(line.substr(start, line.size() - 1 - start));
  expect(write.empty() || daemon_.saved_writes().contains(write),
         "a line was shown before an earlier write was saved");
  history().lines.emplace_back(line);
  history().shown_at.emplace(line, history().tick());
}

void Witness::look_at_disk() {
  if (!workload().local_files && !workload().full_disk) return;
  const auto look = [this](const char* name) {
    if (::access(host_path(name).c_str(), F_OK) < 0) return;
    if (names_on_disk_.insert(name).second) trace("on local disk: ", name);
    const Result<std::string> bytes = read_file(host_path(name));
    for (const std::string& write : whole_writes_in(bytes ? *bytes : "")) {
      if (writes_on_disk_.try_emplace(write, history().tick()).second)
        trace("on local disk: ", write, " in ", name);
    }
  };
  std::ranges::for_each(kLocalNames, look);
  look(kFullOnDisk);
  look("/local/d"), look("/local/e");
}

void Witness::check_nothing_strayed() const {
  auto saved = daemon_.saved_writes();
  auto on_disk = writes_on_disk_;
  auto received = received_;
  auto names = names_on_disk_;
  names.erase(kFullOnDisk);
  const auto erase_one = [](auto& items, const std::string& key) {
    if (const auto found = items.find(key); found != items.end()) items.erase(found);
  };
  for (const auto& [life, calls] : history().survivors()) {
    for (const Call& call : calls) {
      if (call.result < 0) continue;
      if (call.kind == Kind::write) erase_one(saved, call.bytes), on_disk.erase(call.bytes);
      if (call.kind == Kind::send) erase_one(received, call.bytes);
      if (call.kind == Kind::rename) names.erase(call.to_name), names.erase(call.to_name + "/a");
      if (call.kind == Kind::make_folder || (call.kind == Kind::open && call.argument & O_CREAT))
        names.erase(call.name);
    }
  }
  expect(saved.empty(), "the servers applied a write twice, or one that came of a wrong guess");
  expect(on_disk.empty(), "a write that came of a wrong guess was seen on local disk");
  expect(names.empty(), "a name that came of a wrong guess was seen on local disk");
  expect(received.empty(), "a write left through a pipe twice, or came of a wrong guess");
}

// Had each call waited, nobody could have seen a write before the same process's earlier ones.
void Witness::check_order(const std::vector<Call>& calls) const {
  Time last_saved = 0, last_on_disk = 0;
  for (const Call& call : calls) {
    if (call.kind == Kind::send) {
      expect(call.result > 0 ? call.start < broken_at_
                             : call.result == -EPIPE && broken_at_ < call.end,
             "a write to the pipe that breaks got a wrong result: ", describe(call));
      if (call.result < 0) count("writes to a broken pipe");
    }
    if (call.kind == Kind::look_at_beacon && call.result < 0) {
      const std::vector<Time>& beacons = history().beacons;
      expect(call.argument >= std::ssize(beacons) || beacons[call.argument] > call.not_before,
             "a look missed a file that was made before the line ahead of it was shown: ",
             describe(call));
      if (call.not_before > call.start) count("looks that ran ahead of a line");
    }
    if (call.kind != Kind::write) continue;
    if (const auto saved = daemon_.saved_writes().find(call.bytes);
        saved != daemon_.saved_writes().end()) {
      expect(last_on_disk < saved->second, call.bytes, " was saved before an earlier local write");
      expect(call.not_before < saved->second, call.bytes,
             " was saved before an earlier line was shown");
      last_saved = std::max(last_saved, saved->second);
    } else if (const auto seen = writes_on_disk_.find(call.bytes); seen != writes_on_disk_.end()) {
      expect(last_saved < seen->second, call.bytes,
             " was on disk before an earlier write was saved");
      last_on_disk = std::max(last_on_disk, seen->second);
    }
  }
}

void Witness::check() const {
  count("writes seen on local disk", writes_on_disk_.size());
  check_nothing_strayed();
  for (const auto& [life, calls] : history().survivors()) check_order(calls);
}

}  // namespace ahead::sim
