#include "client/link/lease_holder.h"

#include <unistd.h>

#include <algorithm>

#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

constexpr size_t kMostFilesNamed = 1024, kMostFoldersInDetail = 16;
// The servers send the versions of all of a folder's files, however few are lacking.
constexpr size_t kMostFilesAskedAgain = 2000;

}  // namespace

void LeaseHolder::Folder::keep_only_latest_uses(size_t count) {
  if (used_files.size() <= count) return;
  std::ranges::nth_element(used_files, used_files.begin() + count, std::greater());
  last_use_of_other_files = std::max(last_use_of_other_files, used_files[count].first);
  used_files.resize(count);
}

void LeaseHolder::welcomed(SessionId session, const Welcome& welcome) {
  forget_all();
  session_ = session;
  user_ = welcome.user;
  is_available_ = true;
  welcomed_at_ = last_renewed_ = next_asking_time();
  open_takes_ = 0;
}

// No two requests have the same, since it also tells their answers apart.
Time LeaseHolder::next_asking_time() {
  return last_asked_ = std::max(driver_.now(), last_asked_ + 1);
}

void LeaseHolder::forget_all() {
  driver_.extend(until_ = granted_until_ = 0);
  turn_ = {};
  for (const auto& [ino, held] : std::exchange(inodes_, {})) driver_.withdraw(ino);
  folders_.clear();
  incomplete_.clear();
  newest_.clear();
}

void LeaseHolder::receive(const LeaseNews& news) {
  KeepLeases answer;
  for (const auto& [folder, keeps] : news.recalled) {
    if (folder == turn_.folder && news.awaits_answer) {
      turn_.keeps = std::min(keeps, turn_.keeps.value_or(keeps));
    } else {
      lower(folder, keeps, answer);
    }
  }
  if (news.awaits_answer && !answer.given_back.empty()) driver_.send(std::move(answer));
  if (news.renewed > welcomed_at_) {
    last_renewed_ = std::max(last_renewed_, news.renewed);
    granted_until_ = last_renewed_ + kLeaseTrustNanoseconds;
    if (!turn_.keeps) driver_.extend(until_ = granted_until_);
  }
  if (news.answers > welcomed_at_) fetch_versions(news);
}

bool LeaseHolder::is_pending(Ino folder) const {
  const auto found = folders_.find(folder);
  return withheld_.contains(folder) ||
         (found != folders_.end() && found->second.coming != Cover::nothing);
}

void LeaseHolder::take(const std::vector<Ino>& folders) {
  if (!is_available_) return;
  KeepLeases request;
  std::ranges::remove_copy_if(folders, std::back_inserter(request.wanted),
                              [this](Ino folder) { return is_pending(folder); });
  if (!request.wanted.empty()) ask_for(std::move(request));
}

void LeaseHolder::take_files(Ino ino, std::vector<Ino> files, bool is_wide) {
  if (!is_available_ || is_pending(ino)) return;
  Folder& folder = folders_[ino];
  KeepLeases request{.wanted = {ino}};
  // That keeps the sequencer's one thread from reading the rows of old files.
  if (!is_wide || folder.has_left_out_files) request.wanted_files = files;
  folder.wanted_files = std::move(files);
  ask_for(std::move(request));
}

void LeaseHolder::take_turn(Ino folder, std::vector<Ino> files) {
  if (!is_available_ || is_pending(folder) || turn_.folder != Ino::none) return;
  turn_.folder = folder;
  take_files(folder, std::move(files), false);
}

void LeaseHolder::end_turn() {
  const auto [folder, keeps] = std::exchange(turn_, {});
  if (!keeps) return;
  KeepLeases answer;
  lower(folder, *keeps, answer);
  driver_.send(std::move(answer));
  driver_.extend(until_ = granted_until_);
}

void LeaseHolder::ask_for(KeepLeases request) {
  request.asked_at = next_asking_time();
  for (const Ino ino : request.wanted) {
    Folder& folder = folders_[ino];
    folder.coming = Cover::files;
    folder.asked_at = request.asked_at;
  }
  open_takes_++;
  driver_.send(std::move(request));
}

// Behind a link that is cut one way, further requests would keep writers waiting for nothing.
void LeaseHolder::renew() {
  if (!is_available_ || folders_.empty() || last_renewed_ < last_asked_) return;
  driver_.send({.asked_at = next_asking_time()});
}

void LeaseHolder::give_back(const std::vector<Ino>& folders) {
  KeepLeases message;
  for (const Ino folder : folders) {
    if (folders_.contains(folder)) lower(folder, Cover::nothing, message);
  }
  if (!message.given_back.empty()) driver_.send(std::move(message));
}

void LeaseHolder::publish_all() {
  for (const auto& [ino, held] : inodes_) refresh(ino);
}

bool LeaseHolder::covers_files_of(Ino folder) const {
  const auto found = folders_.find(folder);
  return found != folders_.end() && found->second.cover == Cover::files;
}

// The sequencer would take a folder that is not named to have been read until now. A job's edit
// that the next daemon sends would then be late, and its job be rolled back.
void LeaseHolder::give_back_all() {
  const bool has_asked = last_asked_ > welcomed_at_;
  KeepLeases message{.gives_back_all = true};
  std::vector<Ino> held;
  for (const auto& [ino, folder] : folders_) held.push_back(ino);
  for (const Ino ino : held) lower(ino, Cover::nothing, message);
  forget_all();
  if (has_asked) driver_.send(std::move(message));
}

void LeaseHolder::fetch_versions(const LeaseNews& news) {
  open_takes_ -= open_takes_ > 0;
  FetchVersions question{.session = session_, .with_linked_files = driver_.can_lease_any_file()};
  for (const auto& [ino, cover] : news.granted) {
    const auto found = folders_.find(ino);
    if (found == folders_.end() || found->second.asked_at != news.answers) continue;
    Folder& folder = found->second;
    folder.coming = std::min(folder.coming, cover);
    question.files = std::exchange(folder.wanted_files, {});  // such a request has no other folder
    if (folder.coming != Cover::nothing) question.folders.push_back({ino, folder.coming});
    if (folder.coming == Cover::nothing && folder.cover == Cover::nothing) folders_.erase(found);
  }
  if (question.folders.empty()) return;
  open_fetches_++;
  driver_.ask(question, [this, question, asked_at = news.answers, after = verdicts_](Reply reply) {
    for (const FolderVersions& versions : reply.versions) {
      install(versions, asked_at, after);
      if (const auto found = folders_.find(versions.folder.ino); found != folders_.end())
        found->second.has_left_out_files = versions.files.size() < question.files.size();
    }
    if (reply.more) return;
    KeepLeases useless;
    for (const auto& [ino, cover] : question.folders) {
      const auto found = folders_.find(ino);
      if (found == folders_.end() || found->second.asked_at != asked_at) continue;
      found->second.coming = Cover::nothing;
      if (found->second.cover != Cover::nothing) continue;
      folders_.erase(found);
      useless.given_back.push_back({ino, Cover::nothing});
    }
    if (!useless.given_back.empty()) driver_.send(std::move(useless));
    if (--open_fetches_ == 0) changed_at_.clear();
  });
}

void LeaseHolder::install(const FolderVersions& versions, Time asked_at, uint64_t fetched_after) {
  // The answer may be from before or after a batch of ours that was open meanwhile.
  const auto is_in_doubt = [&](Ino ino) {
    const auto changed = changed_at_.find(ino);
    return withheld_.contains(ino) ||
           (changed != changed_at_.end() && changed->second > fetched_after);
  };
  const Ino ino = versions.folder.ino;
  const auto found = folders_.find(ino);
  if (found == folders_.end() || found->second.asked_at != asked_at) return;
  const Cover coming = found->second.coming;
  if (coming == Cover::nothing) return;
  if (is_in_doubt(ino) || std::ranges::any_of(versions.files, is_in_doubt, &InodeVersions::ino))
    note_incomplete(ino, versions.files.size());
  if (is_in_doubt(ino)) return;
  found->second.cover = std::max(found->second.cover, coming);
  hold(versions.folder, Ino::none);
  for (const InodeVersions& file : versions.files) {
    if (coming == Cover::files && !is_in_doubt(file.ino)) hold(file, ino);
  }
  driver_.leased(versions);
}

void LeaseHolder::lower(Ino ino, Cover keeps, KeepLeases& message) {
  message.given_back.push_back({ino, keeps});
  message.unused_for.emplace_back();
  const bool has_room = message.uses.size() < kMostFoldersInDetail;
  if (has_room) message.uses.emplace_back();
  const auto found = folders_.find(ino);
  if (found == folders_.end() || keeps >= Cover::files) return;
  Folder& folder = found->second;
  for (const Ino file : std::exchange(folder.files, {})) drop(file);
  folder.cover = std::min(folder.cover, keeps);
  folder.coming = std::min(folder.coming, keeps);
  if (keeps == Cover::nothing) drop(ino);
  // Our clock may run fast, too.
  const auto since = [now = driver_.now()](Time use) {
    return std::max<Time>(now - use, 0) / 10 * 9;
  };
  message.unused_for.back() = since(folder.last_use);
  folder.keep_only_latest_uses(has_room ? kMostFilesNamed : 0);
  if (has_room) {
    FolderUse& use = message.uses.back();
    use = {since(folder.last_listing), {}, since(folder.last_use_of_other_files)};
    for (const auto& [time, file] : std::exchange(folder.used_files, {}))
      use.files.push_back({file, since(time)});
  }
  if (keeps == Cover::nothing) folders_.erase(found);
}

void LeaseHolder::hold(const InodeVersions& versions, Ino home) {
  if (const auto old = inodes_.find(versions.ino); old != inodes_.end()) {
    if (old->second.versions.version > versions.version) return;
    if (old->second.home != home) drop(versions.ino);
  }
  inodes_[versions.ino] = {versions, home};
  if (home != Ino::none) folders_.at(home).files.insert(versions.ino);
  refresh(versions.ino);
}

void LeaseHolder::drop(Ino ino) {
  const auto held = inodes_.extract(ino);
  if (!held) return;
  driver_.withdraw(ino);
  Folder& folder = folders_.at(held.mapped().home == Ino::none ? ino : held.mapped().home);
  folder.files.erase(ino);
  const Time use = driver_.last_use(ino);
  folder.last_use = std::max(folder.last_use, use);
  if (held.mapped().home == Ino::none) {
    folder.last_listing = std::max(folder.last_listing, driver_.last_listing(ino));
  } else if (use > folder.last_use_of_other_files) {
    folder.used_files.emplace_back(use, ino);
    if (folder.used_files.size() > 2 * kMostFilesNamed)
      folder.keep_only_latest_uses(kMostFilesNamed);
  }
}

void LeaseHolder::refresh(Ino ino) {
  const auto held = inodes_.find(ino);
  if (held == inodes_.end()) return;
  if (withheld_.contains(ino) || withheld_files_of_.contains(held->second.home))
    return driver_.withdraw(ino);
  driver_.publish(held->second.versions);
}

void LeaseHolder::refresh_files_of(Ino folder) {
  const auto found = folders_.find(folder);
  if (found == folders_.end()) return;
  for (const Ino file : found->second.files) refresh(file);
}

LeaseHolder::Withheld LeaseHolder::withhold(std::string_view steps) {
  Withheld withheld;
  const auto add = [](std::vector<Ino>& list, Ino ino) {
    if (ino != Ino::none && (list.empty() || list.back() != ino)) list.push_back(ino);
  };
  for (StepReader reader(steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (!mutation || mutation->verb == Verb::lock) continue;
    for (const Ino ino : {mutation->folder, mutation->to_folder, mutation->ino})
      add(withheld.inodes, ino);
    if (mutation->verb != Verb::remove && mutation->verb != Verb::rename) continue;
    for (const Ino ino : {mutation->folder, mutation->to_folder}) add(withheld.files_of, ino);
  }
  return withhold(std::move(withheld));
}

LeaseHolder::Withheld LeaseHolder::withhold(Withheld withheld) {
  for (const Ino ino : withheld.inodes) {
    if (withheld_[ino]++ == 0) refresh(ino);
  }
  for (const Ino folder : withheld.files_of) {
    if (withheld_files_of_[folder]++ > 0) continue;
    // Each removal from a very wide folder would otherwise go through all its files twice.
    if (const auto found = folders_.find(folder);
        found != folders_.end() && found->second.files.size() > kMaxLeasedFilesInFolder) {
      for (const Ino file : std::exchange(found->second.files, {})) drop(file);
    }
    refresh_files_of(folder);
  }
  return withheld;
}

void LeaseHolder::judged(const Withheld& withheld, const Judgement* judgement) {
  if (withheld.inodes.empty()) return;
  verdicts_++;
  if (!judgement || newest_.size() > kMaxLeasedInodes) give_back_all();
  if (judgement && !folders_.empty()) take_verdict(withheld, *judgement);
  for (const Ino ino : withheld.inodes) {
    if (open_fetches_ > 0) changed_at_[ino] = verdicts_;
    if (--withheld_.at(ino) > 0) continue;
    withheld_.erase(ino);
    refresh(ino);
  }
  for (const Ino folder : withheld.files_of) {
    if (--withheld_files_of_.at(folder) > 0) continue;
    withheld_files_of_.erase(folder);
    refresh_files_of(folder);
  }
  if (withheld_.empty()) newest_.clear();
}

// A lease that is still held has been since before the batch was sent, as nothing that is withheld
// is installed. So nobody else can have changed these inodes since the batch did.
void LeaseHolder::take_verdict(const Withheld& withheld, const Judgement& judgement) {
  absl::flat_hash_map<Ino, Ino> named_in;
  for (const Names& names : judgement.facts.names) {
    if (names.kind != Names::Kind::changes) continue;
    for (const Name& name : names.names) named_in[name.ino] = names.folder;
  }
  const absl::flat_hash_set<Ino> may_have_left(withheld.files_of.begin(), withheld.files_of.end());
  for (const Inode& inode : judgement.verdict.inodes) {
    Version& newest = newest_[inode.ino];
    if (inode.version < newest) {
      // This batch may have moved a file that the later verdict has held under its old folder.
      if (!inode.is_folder()) drop(inode.ino);
      continue;
    }
    newest = inode.version;
    const auto held = inodes_.find(inode.ino);
    if (inode.is_folder()) {
      if (inode.links == 0 || !user_.may(R_OK | X_OK, inode)) {
        give_back({inode.ino});
      } else if (held != inodes_.end()) {
        hold(InodeVersions::of(inode), Ino::none);
      }
      continue;
    }
    Ino home = held == inodes_.end() ? Ino::none : held->second.home;
    if (may_have_left.contains(home)) home = Ino::none;
    if (const auto named = named_in.find(inode.ino); named != named_in.end()) home = named->second;
    const auto folder = folders_.find(home);
    if (inode.links == 1 && folder != folders_.end() && folder->second.cover == Cover::files) {
      hold(InodeVersions::of(inode), home);
    } else {
      if (inode.links == 1 && held != inodes_.end())
        note_incomplete(held->second.home, folders_.at(held->second.home).files.size());
      drop(inode.ino);
    }
  }
}

void LeaseHolder::note_incomplete(Ino folder, size_t files) {
  if (files <= kMostFilesAskedAgain && incomplete_.size() < kMaxLeasedFolders)
    incomplete_.insert(folder);
}

}  // namespace ahead::client
