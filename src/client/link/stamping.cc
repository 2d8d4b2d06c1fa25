#include "client/link/stamping.h"

#include <absl/container/flat_hash_map.h>

#include "fs/snapshot.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// A stamp costs the sequencer about as much as this many guesses.
constexpr uint32_t kFewestGuesses = 4;
// Adding up a directory costs the client a look at each of its files.
constexpr uint64_t kMostFilesPerGuess = 8;

class Stamper {
 public:
  explicit Stamper(const KnownFolders& known) : known_(known) {}

  void sort_into_folders(std::string_view steps) {
    Guess last_name;
    for (StepReader reader(steps); const Step* const step = reader.next(); steps_++) {
      if (const auto* const change = std::get_if<Mutation>(step)) {
        for (const Ino folder : {change->folder, change->to_folder, known_.home_of(change->ino)}) {
          if (folder != Ino::none) folders_[place_of(folder)].is_changed = true;
        }
        continue;
      }
      const Guess& guess = std::get<Guess>(*step);
      const bool is_name = guess.aspect == Aspect::name;
      if (is_name && guess.name == "..") continue;
      if (is_name) last_name = guess;
      // A program nearly always looks a file up just before it uses it.
      const Ino home =
          is_name || Ino{last_name.value} == guess.ino ? last_name.ino : known_.home_of(guess.ino);
      if (home == Ino::none) continue;
      Folder& folder = folders_[place_of(home)];
      if (folder.is_changed) continue;
      folder.guesses.emplace_back(steps_, guess);
      folder.file_guesses += !is_name;
    }
  }

  std::optional<FolderStamps> finish() && {
    for (const Folder& folder : folders_) {
      if (stamps_.folders.size() < kMaxStampsPerBatch) stamp(folder);
    }
    return stamps_.folders.empty() ? std::nullopt : std::optional(std::move(stamps_));
  }

 private:
  struct Folder {
    Ino ino{};
    std::vector<std::pair<uint32_t, Guess>> guesses;  // by step
    uint64_t file_guesses = 0;
    bool is_changed = false;  // by an earlier step
  };
  struct File {
    Version attributes = 0, access = 0, content = 0;
  };

  size_t place_of(Ino folder) {
    if (last_place_ < folders_.size() && folders_[last_place_].ino == folder) return last_place_;
    const auto [known, is_new] = places_.try_emplace(folder, folders_.size());
    if (is_new) folders_.push_back({folder});
    return last_place_ = known->second;
  }

  void stamp(const Folder& folder) {
    if (folder.guesses.size() < kFewestGuesses || in_snapshot(folder.ino)) return;
    const std::optional<KnownFolders::Listed> listed = known_.listing(folder.ino);
    if (!listed) return;
    FolderStamp stamp{folder.ino, listed->version};
    files_.erase(files_.begin(), files_.end());
    if (listed->names <= kMaxNamesInSummedFolder &&
        listed->names <= folder.file_guesses * kMostFilesPerGuess)
      stamp.files = add_up(folder.ino);
    std::vector<uint32_t> covered;
    bool covers_files = false;
    for (const auto& [step, guess] : folder.guesses) {
      const auto file = guess.aspect == Aspect::name ? files_.end() : files_.find(guess.ino);
      if (guess.aspect != Aspect::name && (!stamp.files || file == files_.end())) continue;
      // The job has changed it in an earlier batch, so the stamp will have moved.
      if (file == files_.end() ? !known_.has_name(folder.ino, guess.name, Ino{guess.value})
                               : guess.value != value_of(file->second, guess.aspect))
        return;
      covers_files |= file != files_.end();
      covered.push_back(step);
    }
    if (covered.size() < kFewestGuesses) return;
    if (!covers_files) stamp.files.reset();
    stamps_.folders.push_back(stamp);
    stamps_.numbers.resize(steps_);
    for (const uint32_t step : covered) stamps_.numbers[step] = stamps_.folders.size();
  }

  // What an access list grants can change with the user's groups, so such a file is not covered.
  std::optional<Version> add_up(Ino folder) {
    Version sum = 0;
    bool is_summed = true;
    const bool knows_all = known_.for_each_file(folder, [&](const Inode& file) {
      sum += file.version;
      is_summed &= file.links <= kMaxLinksOfSummedFile;
      if (!file.has_list())
        files_[file.ino] = {file.version, file.access_version, file.content_version};
    });
    return knows_all && is_summed ? std::optional(sum) : std::nullopt;
  }

  static Version value_of(const File& file, Aspect aspect) {
    if (aspect == Aspect::attributes) return file.attributes;
    return aspect == Aspect::access ? file.access : file.content;
  }

  const KnownFolders& known_;
  std::vector<Folder> folders_;
  absl::flat_hash_map<Ino, size_t> places_;
  size_t last_place_ = 0;
  absl::flat_hash_map<Ino, File> files_;  // of the directory that is being stamped
  uint32_t steps_ = 0;
  FolderStamps stamps_;
};

}  // namespace

std::optional<FolderStamps> stamps_for(const Batch& batch, const KnownFolders& known) {
  if (!batch.may_use_stamps()) return std::nullopt;
  Stamper stamper(known);
  stamper.sort_into_folders(batch.steps);
  return std::move(stamper).finish();
}

}  // namespace ahead::client
