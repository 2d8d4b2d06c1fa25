// What the programs of one seed do, and the names that they use. A name is a path from the share's
// root, or an absolute one on local disk.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "fs/inode.h"

namespace ahead::sim {

// Each seed draws which of these it has. SIMULATE in the environment, such as "signals,subfolders",
// gives every seed exactly those.
struct Workload {
  bool busy_log;         // everybody is mostly busy with the first appended file
  bool subfolders;       // each place has a subfolder that comes and goes
  bool renamed_folders;  // each has two, and one is renamed to the other
  bool private_files;    // in the job's temporary folder
  bool local_files;      // elsewhere on local disk, where a witness sees them
  bool signals;          // between parents and their children
  bool full_disk;        // a local file has little room
  bool refused_writes;   // so has a file of the share
  bool broken_pipe;      // the reader of an inherited pipe goes away
  bool relayed_output;   // the job has --relay-output
  bool full_output;      // the reader of standard output falls behind, so that lines are guesses
  bool warnings;  // the job is warned of the colleague's changes, and looks at a folder's time
};

const Workload& workload();

// A colleague puts new files under the first kind of name, and writes in place under the second.
// Close-to-open consistency promises nothing about reading one of those twice, so nobody does.
inline constexpr std::array kReplacedNames{"a", "b", "c", "d/a", "e/a"};
inline constexpr std::array kAppendedNames{"s", "t"};
inline constexpr char kLockName[] = "lock";
inline constexpr Ino kLockIno{2};
// Only the bystanders use these, and they use no others. No guess of theirs is ever wrong.
inline constexpr std::array kBystanderNames{"x", "y"};
// "/private" stands for the job's temporary folder, whose name is random.
inline constexpr std::array kPrivateNames{"/private/a", "/private/b", "/private/d/a",
                                          "/private/e/a"};
inline constexpr std::array kLocalNames{"/local/a", "/local/b", "/local/d/a", "/local/e/a"};

// The subfolders of each of those three places.
inline constexpr const char* kFolderNames[][2] = {
    {"d", "e"}, {"/private/d", "/private/e"}, {"/local/d", "/local/e"}};

// These two exist from the start, and a write that would end beyond kRoom fails with ENOSPC.
inline constexpr char kFullOnShare[] = "quota", kFullOnDisk[] = "/local/full";
inline constexpr Ino kFullIno{3};
inline constexpr size_t kRoom = 12;

// Only the colleague changes this folder. Just before she gives it a time, she raises a flag on
// local disk that is named after that time.
inline constexpr char kIncludeFolder[] = "i";
inline std::string flag_for(Time time) { return "/flag" + std::to_string(time); }

// The witness makes these on local disk, one after the other.
inline std::string beacon(long number) { return "/beacon" + std::to_string(number); }

inline constexpr int kBreakingPipeFd = 3;

inline bool is_on_share(std::string_view name) { return !name.starts_with('/'); }
inline bool is_subfolder(std::string_view name) {
  return name.ends_with('d') || name.ends_with('e');
}
// "" for the share's root.
inline std::string_view folder_of(std::string_view name) {
  return name.substr(0, name.rfind('/') == name.npos ? 0 : name.rfind('/'));
}
// The path that a program gives for a name.
std::string path_of(std::string_view name);

}  // namespace ahead::sim
