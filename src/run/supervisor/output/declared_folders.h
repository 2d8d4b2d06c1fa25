// Local folders that the user has declared private, such as a compiler's cache. The job treats them
// as it does its $TMPDIR: changes there are no guesses, and changes to the share do not wait for
// them.
//
// The user answers for other programs, but two jobs often run at once with one configuration. So
// jobs tell each other, by read locks on two bytes of each folder itself:
//
//   idle       It holds neither. A process that comes to such a folder waits until that has
//   changed. shared     It holds "present", and treats the folders as any others on local disk.
//   exclusive  It also holds "alone", and treats them as private.
//
// Each side locks first and looks afterwards. A newcomer waits while another job is "alone". That
// job finds it "present" within half a second, and gives way once its held changes have been made.
// A job that has not used the folders for as long goes idle, as a shell at its prompt does.
//
// All of this is on the main thread, and never blocks.
#pragma once

#include <string>
#include <vector>

#include "base/fd.h"
#include "run/state/keys.h"
#include "run/supervisor/start/client.h"
#include "run/supervisor/start/options.h"

namespace ahead::run {

// The folders of the options and of the client's configuration, free of links and dots. Those that
// are missing are made.
Result<std::vector<std::string>> find_declared_folders(const JobOptions& options,
                                                       const JobClient& client);

class DeclaredFolders {
 public:
  explicit DeclaredFolders(const std::vector<std::string>& paths);

  // Whether advance() should be called again within moments.
  bool is_changing() const;
  void advance(Time now);
  // Every half second.
  void review();

 private:
  enum class Byte : uint8_t { present, alone };

  void set(Byte byte, bool is_held);
  bool has_another(Byte byte) const;
  bool try_to_be_alone();

  std::vector<Fd> folders_;
  Position giving_way_after_ = 0;  // this has to be released first
  Time waiting_since_ = 0;
  bool has_told_user_ = false;
};

}  // namespace ahead::run
