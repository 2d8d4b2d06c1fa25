#include "server/volumes/standby/drill.h"

#include <fcntl.h>

#include <filesystem>

#include "base/program.h"
#include "server/volumes/standby/folders.h"
#include "server/volumes/standby/promotion.h"
#include "wire/trust/credentials.h"

namespace ahead::server::volumes::standby {
namespace {

using namespace std::chrono_literals;
using namespace cluster;

constexpr std::string_view kLinked = "linked";
constexpr auto kForStart = 600s, kForEntries = 30s;

}  // namespace

Status Drill::prepare(const Copies& copies) {
  const std::unique_lock working(working_, std::try_to_lock);
  if (!working || server_) return Error{EBUSY, "a drill is under way: end it with --stop"};
  clear();
  prepared_at_ = Clock::now();
  AHEAD_TRY(make_folder(data_));
  AHEAD_TRY(make_folder(volumes_));
  if (::symlink("../../volumes/drill", (data_ + "/volumes").c_str()) != 0)
    return system_error(data_);
  for (const auto& [volume, copy] : copies) {
    sources_[volume] = {copy, copy->hold_inbox()};
    AHEAD_TRY(copy->store().checkpoint(folder_for(data_, kLinked, volume)));
  }
  return {};
}

Status Drill::start(const DrillStandby& drill) {
  const std::unique_lock working(working_, std::try_to_lock);
  if (!working || server_ || !exists(data_)) return Error{EBUSY, "another drill has come between"};
  const auto group = std::ranges::find(drill.order.cut.standby, config_.group, &GroupEntry::id);
  if (group == drill.order.cut.standby.end() || group->servers.size() != 1)
    return Error{EINVAL, "a malformed request"};
  for (const PlacedVolume& volume : drill.order.cut.volumes) {
    if (volume.group == config_.group) AHEAD_TRY(place_store(volume, drill));
  }
  sources_.clear();
  AHEAD_TRY(write_settings(drill, *group));
  const auto log = open_file(folder_ + "/log", O_WRONLY | O_CREAT | O_APPEND);
  AHEAD_TRY(log);
  AHEAD_TRY(assign(server_, etcd::Process::spawn({sibling_program("ahead-server"), "--config",
                                                  folder_ + "/server.toml"},
                                                 log->get(), log->get())));
  log_info("a drill has begun, at ", group->servers[0]);
  const std::lock_guard lock(mutex_);
  address_ = group->servers[0];
  return {};
}

Status Drill::place_store(const PlacedVolume& volume, const DrillStandby& drill) {
  const Error has_changed{EAGAIN, concat("volume /", volume.path, " has changed: try again")};
  if (!sources_.contains(volume.id)) return has_changed;
  const std::string linked = folder_for(data_, kLinked, volume.id);
  auto store = Store::open(linked);
  AHEAD_TRY(store);
  for (const auto end = Clock::now() + kForEntries;
       (*store)->applied() < volume.point.position && Clock::now() < end;) {
    const auto applied = sources_[volume.id].copy->apply_to(**store, volume.point.position);
    AHEAD_TRY(applied);
    if (!*applied) std::this_thread::sleep_for(20ms);
  }
  if ((*store)->point() != volume.point) return has_changed;
  const auto entry = entry_of_drill((*store)->latest(), volume, drill);
  AHEAD_TRY(entry);
  AHEAD_TRY((*store)->apply(volume.point.position + 1, std::array{*entry}));
  AHEAD_TRY((*store)->flush());
  store->reset();
  AHEAD_TRY(make_folder(serving_folder(data_, volume)));
  return rename_path(linked, serving_folder(data_, volume) + "/store");
}

Status Drill::write_settings(const DrillStandby& drill, const GroupEntry& group) const {
  const Credentials credentials{drill.servers_authority, drill.users_authority,
                                drill.order.certificate, drill.order.key};
  AHEAD_TRY(credentials.save(folder_ + "/credentials"));
  AHEAD_TRY(replace_file(concat(data_, "/", kFoundFile), ""));
  const auto own = Address::parse(group.servers[0]);
  const auto first = Address::parse(drill.order.cut.standby.front().servers.at(0));
  AHEAD_TRY(own);
  AHEAD_TRY(first);
  std::string text = concat("listen = '", listening(*own).text(),
                            "'\ndata = 'data'\ncredentials = 'credentials'\n");
  if (group.id != kFirstGroup) {
    text += concat("group = ", group.id, "\ngroup_identity = ", group.identity,
                   "\nknown_servers = ['", first->text(), "']\n");
  }
  return replace_file(folder_ + "/server.toml", text);
}

void Drill::end() {
  const std::lock_guard working(working_);
  clear();
}

void Drill::clear() {
  server_.reset();
  sources_.clear();
  for (const std::string& folder : {volumes_, folder_}) {
    if (const Status removed = remove_tree(folder); !removed) log_warning(removed.error().message);
  }
  const std::lock_guard lock(mutex_);
  address_.clear();
}

void Drill::watch() {
  const std::unique_lock working(working_, std::try_to_lock);
  if (!working) return;
  if (const auto ending = server_ ? server_->ending() : std::nullopt) {
    log_warning("the drill's server has ", *ending, ": see ", folder_, "/log");
    server_.reset();
    const std::lock_guard lock(mutex_);
    address_.clear();
  }
  if (!sources_.empty() && Clock::now() > prepared_at_ + kForStart) clear();
  if (exists(folder_) && (is_nearly_full(folder_, kGiB) || is_nearly_full(volumes_, kGiB))) {
    log_warning("its disk is nearly full, so it ends the drill");
    clear();
  }
}

std::string Drill::address() const {
  const std::lock_guard lock(mutex_);
  return address_;
}

}  // namespace ahead::server::volumes::standby
