#include "sim/job/waiting_run.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "sim/job/workload.h"

namespace ahead::sim {

using Kind = Call::Kind;

WaitingRun::WaitingRun()
    : names_{{kLockName, Id(kLockIno)},
             {kFullOnShare, Id(kFullIno)},
             {kFullOnDisk, kFullLocalFile},
             {"/local", kFolder},
             {"/private", kFolder}},
      files_{{Id(kLockIno), ""}, {Id(kFullIno), ""}, {kFullLocalFile, ""}, {kFolder, ""}},
      processes_{{0, {}}} {
  if (workload().warnings) names_[kIncludeFolder] = kFolder;
}

bool WaitingRun::make(Life life, const Call& given, size_t line) {
  Process& process = processes_.at(life);
  if (given.kind == Kind::walk) {
    process.walked_to[given.argument] =
        names_.contains(given.name) ? names_.at(given.name) : kNobody;
    return true;
  }
  Call call = given;
  follow_walk(process.walked_to[0], call.name), follow_walk(process.walked_to[1], call.to_name);
  const auto id = [&] { return process.descriptors.at(call.fd); };
  const auto description = [&]() -> Description& { return descriptions_.at(id()); };
  switch (call.kind) {
    case Kind::open:
      return open(process, call) == std::min(call.result, 0L);
    case Kind::dup:
      description().holders++;
      return process.descriptors.emplace(call.result, id()).second;
    case Kind::close:
      release(process.descriptors.extract(call.fd).mapped());
      return call.result == 0;
    case Kind::read:
      return read(process, description(), call);
    case Kind::write:
      return write(process, description(), call) == call.result;
    case Kind::seek:
      if (call.argument >= 0) description().offset = call.argument;
      return call.result == long(description().offset);
    case Kind::truncate:
      return files_.at(description().object).clear(), true;
    case Kind::size:
      return call.result == long(files_.at(description().object).size());
    case Kind::lock:
      return lock_ == kNobody ? lock_ = id(), call.result == 0 : call.result == -EAGAIN;
    case Kind::look_up:
      return call.result == (names_.contains(call.name) ? 0 : -ENOENT);
    case Kind::folder_time:
      return call.result == folder_time_ && call.argument == 0;
    case Kind::list:
      return call.bytes == listing(call.name);
    case Kind::make_folder:
    case Kind::remove_folder:
    case Kind::unlink:
    case Kind::rename:
      return change_name(call) == call.result;
    case Kind::pipe:
      pipes_[call.start] = {};
      descriptions_[process.descriptors[call.fd] = call.start] = {call.start, O_RDONLY, true};
      descriptions_[process.descriptors[call.argument] = -call.end] = {call.start, O_WRONLY, true};
      return true;
    case Kind::fork:
      for (const auto& [fd, held] : process.descriptors) descriptions_.at(held).holders++;
      processes_[call.argument] = {life, call.result, process.descriptors, {}, false, process.line};
      return born_.insert(call.argument).second;
    case Kind::wait:
      return wait(life, call);
    case Kind::exit:
      for (const auto& [fd, held] : std::exchange(process.descriptors, {})) release(held);
      return process.status = call.argument, true;
    case Kind::print:
      return std::exchange(process.line, line) < line && call.result == long(call.bytes.size());
    case Kind::signal:
      return signal(call);
    case Kind::take_signal:
      return call.result == (std::exchange(process.has_signal, false) ? SIGUSR1 : -EAGAIN);
    case Kind::send:  // the witness checks these
    case Kind::look_at_beacon:
      return true;
    default:
      return false;
  }
}

bool WaitingRun::make_as_colleague(const Call& call) {
  switch (call.kind) {
    case Kind::replace:
      return files_[names_[call.name] = Id(call.ino)] = call.bytes, has_folder_for(call.name);
    case Kind::append:
      files_[Id(call.ino)] += call.bytes;
      return names_.try_emplace(call.name, Id(call.ino)).first->second == Id(call.ino);
    case Kind::stamp_folder:
      return folder_time_ = call.argument, true;
    case Kind::take_lock:
      return std::exchange(lock_, kColleague) == kNobody;
    case Kind::drop_lock:
      return std::exchange(lock_, kNobody) == kColleague;
    default:
      return change_name(call) == 0;
  }
}

bool WaitingRun::is_private(Life life, const Call& call) const {
  constexpr Kind kAlways[] = {Kind::list,  Kind::dup,         Kind::look_up,       Kind::size,
                              Kind::print, Kind::pipe,        Kind::fork,          Kind::wait,
                              Kind::send,  Kind::folder_time, Kind::look_at_beacon};
  if (call.result < 0 || std::ranges::count(kAlways, call.kind)) return true;
  if (call.kind == Kind::open) return is_on_share(call.name) && files_.contains(Id(call.ino));
  if (call.kind != Kind::read && call.kind != Kind::seek && call.kind != Kind::close) return false;
  const Description& used = descriptions_.at(processes_.at(life).descriptors.at(call.fd));
  if (call.kind == Kind::close) return !used.is_pipe && used.object != Id(kLockIno);
  const bool moves = call.kind == Kind::seek ? call.argument >= 0 : call.result > 0;
  return !moves || (!used.is_pipe && used.holders == 1);
}

long WaitingRun::open(Process& process, const Call& call) {
  const bool present = names_.contains(call.name);
  if (present && call.argument & O_EXCL) return -EEXIST;
  if (!present && !(call.argument & O_CREAT)) return -ENOENT;
  if (!has_folder_for(call.name)) return -ENOENT;
  const Id file = is_on_share(call.name) ? Id(call.ino)
                  : present              ? names_.at(call.name)
                                         : -call.start;
  if (present ? names_.at(call.name) != file : !files_.emplace(file, "").second) return -ESTALE;
  names_[call.name] = file;
  process.descriptors[int(call.result)] = call.start;
  descriptions_[call.start] = {file, int(call.argument)};
  return 0;
}

bool WaitingRun::read(Process& process, Description& from, const Call& call) {
  if (!from.is_pipe) {
    if (call.result < 0) return false;
    const std::string& file = files_.at(from.object);
    const size_t offset = std::exchange(from.offset, from.offset + call.result);
    return call.bytes == file.substr(std::min(offset, file.size()), call.argument);
  }
  auto& [bytes, lines] = pipes_.at(from.object);
  if (call.bytes != bytes.substr(0, call.argument)) return false;
  if (call.result <= 0) {
    const bool has_writers = std::ranges::any_of(descriptions_, [&](const auto& other) {
      return other.second.is_pipe && other.second.object == from.object &&
             other.second.flags == O_WRONLY;
    });
    return call.result == (has_writers ? -EAGAIN : 0);
  }
  for (long i = 0; i < call.result; i++) process.line = std::max(process.line, lines[i]);
  bytes.erase(0, call.result);
  lines.erase(lines.begin(), lines.begin() + call.result);
  return true;
}

long WaitingRun::write(const Process& process, Description& to, const Call& call) {
  const std::string& bytes = call.bytes;
  if (to.is_pipe) {
    if (!descriptions_.contains(to.object)) return -EPIPE;
    Pipe& pipe = pipes_.at(to.object);
    pipe.bytes += bytes;
    pipe.lines.resize(pipe.bytes.size(), process.line);
  } else {
    std::string& file = files_.at(to.object);
    const size_t start = to.flags & O_APPEND ? file.size() : to.offset;
    const bool is_full = to.object == Id(kFullIno) || to.object == kFullLocalFile;
    if (is_full && start + bytes.size() > kRoom) return -ENOSPC;
    if (call.lands_at != bytes.npos && call.lands_at != start) return -ESTALE;
    to.offset = start + bytes.size();
    file.resize(std::max(file.size(), to.offset));
    file.replace(start, bytes.size(), bytes);
  }
  return long(bytes.size());
}

bool WaitingRun::wait(Life life, const Call& call) {
  if (call.result == 0) {
    auto children = processes_ | std::views::values |
                    std::views::filter([&](const Process& it) { return it.parent == life; });
    return !children.empty() &&
           std::ranges::none_of(children, [](const Process& it) { return it.status.has_value(); });
  }
  const auto child = std::ranges::find_if(processes_, [&](const auto& other) {
    return other.second.parent == life && (call.result < 0 || other.second.pid == call.result);
  });
  if (child == processes_.end()) return call.result == -ECHILD;
  if (call.result < 0 || child->second.status != call.argument) return false;
  processes_.at(life).line = std::max(processes_.at(life).line, child->second.line);
  processes_.erase(child);
  return true;
}

// A process that has ended may or may not have been reaped by somebody outside this model.
bool WaitingRun::signal(const Call& call) {
  const auto target = processes_.find(call.argument);
  if (target == processes_.end() || target->second.status) return true;
  return target->second.has_signal = true, call.result == 0;
}

// Gives `name` in the folder that was found, under the name that this has by now.
void WaitingRun::follow_walk(Id& walked_to, std::string& name) const {
  const Id folder = std::exchange(walked_to, kFolder);
  if (folder == kFolder) return;
  const auto found = std::ranges::find(names_, folder, [](const auto& it) { return it.second; });
  name = (found == names_.end() ? "gone" : found->first) + "/a";
}

bool WaitingRun::has_folder_for(const std::string& name) const {
  return folder_of(name).empty() || names_.contains(std::string(folder_of(name)));
}

std::string WaitingRun::listing(const std::string& folder) const {
  std::string text = ". .. ";
  for (const auto& [name, file] : names_) {
    if (folder_of(name) == folder && (is_on_share(name) || !folder.empty()))
      text += name.substr(name.rfind('/') + 1) + " ";
  }
  return text;
}

long WaitingRun::change_name(const Call& call) {
  if (call.kind == Kind::make_folder) {
    if (!names_.emplace(call.name, -call.start).second) return -EEXIST;
    return files_[-call.start] = "", 0;
  }
  if (!names_.contains(call.name) || !has_folder_for(call.to_name)) return -ENOENT;
  if (call.kind == Kind::remove_folder && listing(call.name) != ". .. ") return -ENOTEMPTY;
  if (call.kind == Kind::rename && is_subfolder(call.name)) {
    if (listing(call.to_name) != ". .. ") return -ENOTEMPTY;
    if (const auto inner = names_.extract(call.name + "/a"))
      names_[call.to_name + "/a"] = inner.mapped();
  }
  const Id file = names_.extract(call.name).mapped();
  if (call.kind == Kind::rename) names_[call.to_name] = file;
  return 0;
}

void WaitingRun::release(Id description) {
  if (--descriptions_.at(description).holders > 0) return;
  descriptions_.erase(description);
  if (lock_ == description) lock_ = kNobody;
}

std::optional<std::string> WaitingRun::content_of(const std::string& name) const {
  return names_.contains(name) ? std::optional(files_.at(names_.at(name))) : std::nullopt;
}

// Leaves out what follows from how far each process has got, and files that nothing leads to.
uint64_t WaitingRun::hash() const {
  uint64_t sum = lock_;
  const auto add = [&](const auto&... values) {
    ((sum = (sum ^ sum >> 29 ^ std::hash<std::decay_t<decltype(values)>>{}(values)) *
            0x9e3779b97f4a7c15),
     ...);
  };
  for (const auto& [name, file] : names_) add(name, file, files_.at(file));
  for (const auto& [id, it] : descriptions_) {
    add(it.object, it.offset, it.is_pipe ? pipes_.at(it.object).bytes : files_.at(it.object));
  }
  for (const auto& [life, process] : processes_)
    add(process.line, process.has_signal, process.walked_to[0], process.walked_to[1]);
  return sum;
}

}  // namespace ahead::sim
