// What joins the LeaseHolder of one volume to its link and to the tables of Leases.
#pragma once

#include "client/daemon/leases.h"

namespace ahead::client {

class Leases::Volume final : LeaseHolder::Driver {
 public:
  Volume(Leases& all, VolumeId id) : all_(all), id_(id) {}

  Link& link() const { return all_.link_of_(id_); }
  Time round_trip() const { return link().timing().round_trip(); }
  // Over a slower link a term would be over before the next could begin.
  bool is_near_enough() const {
    return round_trip() <= (kLeaseTrustNanoseconds - kRenewalMargin) / 2;
  }
  bool can_lease_any_file() const override { return link().version() >= kAnyFileLeasesVersion; }
  Time renewal_due() const { return holder.until() - round_trip() - kRenewalMargin; }

  // Notes that a program has waited for the file, though its folder has been asked for. True once
  // it has waited for several there, as `ls -l` does in a folder that a colleague keeps changing.
  bool is_turn_due(Ino folder, Ino file) {
    if (std::exchange(waited_in_, folder) != folder) waited_for_.clear();
    waited_for_.insert(file);
    if (waited_for_.size() < kWaitsBeforeATurn || holder.folder_of_turn() != Ino::none)
      return false;
    waited_for_.clear();
    return true;
  }
  void take_turn(Ino folder, std::vector<Ino> files) {
    turn_began_ = now();
    holder.take_turn(folder, std::move(files));
  }
  // Ends a turn that has been refused or is no longer used. True while there is one.
  bool keep_turn() {
    const Ino folder = holder.folder_of_turn();
    if (folder == Ino::none) return false;
    // The grant, the versions and what has changed take a round trip each, and a miss a fourth.
    const Time age = now() - turn_began_, trip = round_trip();
    const bool is_refused = !holder.is_pending(folder) && !holder.covers_files_of(folder);
    const bool is_idle = age > 4 * trip && now() - all_.stamp_of(folder) > trip + kLongestPause;
    if (!is_refused && !is_idle && age < kLeaseTrustNanoseconds) return true;
    holder.end_turn();
    return false;
  }

  LeaseHolder holder{*this};

 private:
  // How long before the end of a term its renewal should be back.
  static constexpr Time kRenewalMargin = 120 * kMillisecond;
  static constexpr size_t kWaitsBeforeATurn = 8;
  static constexpr Time kLongestPause = 20 * kMillisecond;  // of a reader that is at work

  Time now() const override { return boot_time(); }
  void send(KeepLeases message) override { link().tell(std::move(message)); }
  void ask(FetchVersions question, Session::OnReply on_reply) override {
    const bool is_bulk =
        question.folders.size() > 64 || question.files.size() > kMostNeighboursNames;
    link().ask(std::move(question), is_bulk ? Lane::bulk : Lane::urgent, std::move(on_reply));
  }
  void publish(const InodeVersions& versions) override { all_.publish(versions); }
  void withdraw(Ino ino) override { all_.withdraw(ino); }
  void extend(Time until) override { all_.table_.until[static_cast<uint32_t>(id_)] = until; }
  Time last_use(Ino ino) const override { return std::max(all_.stamp_of(ino), all_.emptied_at()); }
  Time last_listing(Ino ino) const override {
    return std::max(all_.uses_->uses[all_.table_.slot_of(ino)].read.last({}), all_.emptied_at());
  }
  void leased(const FolderVersions& versions) override { all_.fill_cache(versions); }

  Leases& all_;
  const VolumeId id_;
  Ino waited_in_{};
  absl::flat_hash_set<Ino> waited_for_;
  Time turn_began_ = 0;
};

}  // namespace ahead::client
