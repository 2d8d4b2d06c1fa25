// Lets an IDE or a build tool that watches the mount with inotify hear what colleagues and jobs do.
//
// The change stream and the jobs' verdicts say what has been saved, and each change to something
// that is watched is played to the kernel as an echo (echoes.h). The servers tell a user nothing of
// a folder that they may not list. The stream is only a hint, so the names in each watched folder
// are kept as they were last told, and after a gap the folder is compared with them.
//
// The kernel does not say what is watched. Most watches show in the look-up of their path. One on
// "." or on the mount's root makes no request, and is found in /proc/PID/fdinfo.
//
// A shared host makes no echoes. Its users have one node for a folder, so an echo would also reach
// one who may not list it, and there is no sure way to learn that such a user has a watch.
#pragma once

#include <set>

#include "client/fuse/echoes.h"

namespace ahead::client::mount {

class Watchers {
 public:
  explicit Watchers(MountState& mount) : mount_(mount) {}
  ~Watchers();

  // Once SelfAccess has begun.
  void begin();
  void end() { thread_ = {}; }
  // From any thread, before the look-up of a watch's last name is answered.
  void note_watch(const Inode& inode);

 private:
  struct News {
    SavedChange change;
    Clock::time_point at;
    int tries = 0;
  };
  struct Entry {
    Ino ino{};
    bool is_folder = false;
    Version version = 0;
  };
  struct Watch {
    void put(const std::string& name, const Entry& entry);

    Clock::time_point since;  // earlier news is not for it
    Clock::time_point noted;  // by its latest look-up
    Inode inode;
    std::optional<std::string> path;
    std::map<std::string, Entry> entries;
    std::set<std::pair<Ino, std::string>> names;  // the same, by inode
    std::set<Ino> written_early;                  // in its first seconds
  };

  Result<Watch> watch_on(const Inode& inode);
  void hear(std::vector<SavedChange> changes);
  void take_news();
  void run(const std::stop_token& stop);
  // Returns those that were not known.
  std::set<Ino> look_for_watches(const std::stop_token& stop);
  Watch* watch_for(const News& news, Ino ino);
  // False if nobody is known to watch its folder.
  bool pass_on(const News& news);
  void pass_on_name(News news, Watch* folder);
  void pass_on_change(const SavedChange& change, Watch* folder, Watch* own);
  void announce_name(News news);
  void catch_up();
  void compare(const Watch& told, const Watch& now);
  Status echo_in(Ino folder, const std::function<Status(const Echoes::Folder&)>& echo);

  MountState& mount_;

  std::mutex mutex_;  // for the next four
  std::condition_variable_any has_news_;
  std::vector<News> news_;
  std::map<Ino, Watch> new_watches_;
  bool has_watches_ = false;

  // These are the thread's alone.
  std::map<Ino, Watch> watches_;
  std::vector<News> unclaimed_;  // until the next look_for_watches()
  std::vector<News> postponed_;  // while their files are in use
  Clock::time_point next_try_;   // for those
  Clock::time_point earliest_look_, latest_look_;
  std::jthread thread_;
};

}  // namespace ahead::client::mount
