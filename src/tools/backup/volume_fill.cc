#include "tools/backup/volume_fill.h"

#include "tools/backup/volume_tasks.h"
#include "tools/control/look_up.h"

namespace ahead::tools {
namespace {

const std::string kReservedNames[] = {kProgressFolder, std::string(kSnapshotsFolder)};

class StoppableSink final : public MutationSink {
 public:
  StoppableSink(MutationSink& sink, std::stop_token stop) : sink_(sink), stop_(std::move(stop)) {}

  Result<Ino> next_ino() override { return sink_.next_ino(); }
  Status make(const Mutation& mutation, const Inode& old) override {
    return stop_.stop_requested() ? kTaskStopped : sink_.make(mutation, old);
  }
  Status prepare(const Mutation& mutation, const Inode& old) override {
    return sink_.prepare(mutation, old);
  }

 private:
  MutationSink& sink_;
  const std::stop_token stop_;
};

// What the backup has under a reserved name gets that name back, unless snapshots have taken it.
Result<std::string> final_name(client::DirectLink& link, const std::string& reserved) {
  if (reserved == kProgressFolder) return reserved;
  for (int tries = 0;; tries++) {
    const std::string name =
        concat(reserved, tries > 0 ? ".old" : "", tries > 1 ? concat("-", tries) : "");
    const auto occupant = look_up(link, link.welcome().root.ino, name);
    AHEAD_TRY(occupant);
    if (occupant->ino == Ino::none) return name;
  }
}

}  // namespace

Result<uint64_t> VolumeFill::run(const std::stop_token& stop) {
  const Ino root = link->welcome().root.ino;
  StoppableSink sink(*stream, stop);
  Restorer restorer(backup, sink);
  const auto attributes =
      restorer.fill_root(root, volume, kReservedNames, std::move(ghosts), lacking);
  AHEAD_TRY(attributes);
  AHEAD_TRY(stream->save());

  std::deque<std::string> names;  // a Mutation only points to its names
  std::vector<Mutation> last;
  for (const std::string& reserved : kReservedNames) {
    const std::string& aside = names.emplace_back(restorer.set_aside(reserved));
    const auto found = look_up(*link, root, aside);
    AHEAD_TRY(found);
    if (found->ino == Ino::none) continue;
    AHEAD_TRY(assign(names.emplace_back(), final_name(*link, reserved)));
    last.push_back({.verb = Verb::rename,
                    .flags = Mutation::kNoReplace,
                    .time = found->ctime,
                    .folder = root,
                    .name = aside,
                    .to_folder = root,
                    .to_name = names.back()});
  }
  last.push_back(*attributes);
  AHEAD_TRY(stream->finish(last, marker));
  return restorer.names();
}

}  // namespace ahead::tools
