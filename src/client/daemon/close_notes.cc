#include "client/daemon/close_notes.h"

#include <fcntl.h>

#include "base/fd.h"
#include "base/log.h"

namespace ahead::client {
namespace {

constexpr Time kErased = -1;
constexpr size_t kSpareRecords = 4096;

static_assert(std::has_unique_object_representations_v<ClosedFile> && sizeof(ClosedFile) == 32,
              "a daemon of another release reads these records");

Status write_records(const std::string& path, int flags, const std::vector<ClosedFile>& records) {
  const Result<Fd> file = open_file(path, O_WRONLY | O_CREAT | flags);
  AHEAD_TRY(file);
  return write_all(file->get(), {reinterpret_cast<const char*>(records.data()),
                                 records.size() * sizeof(ClosedFile)});
}

}  // namespace

void CloseNotes::open(std::string path) {
  path_ = std::move(path);
  const Result<std::string> bytes = read_file(path_);
  if (!bytes) {
    if (bytes.error().code != ENOENT)
      log_warning("watchers may miss closes from before this start: ", bytes.error().message);
    return;
  }
  records_ = bytes->size() / sizeof(ClosedFile);
  has_failed_ = bytes->size() % sizeof(ClosedFile) != 0;
  for (size_t i = 0; i < records_; i++) {
    ClosedFile note;
    std::memcpy(&note, bytes->data() + i * sizeof note, sizeof note);
    if (note.time == kErased) {
      notes_.erase(note.ino);
    } else if (note.ino != Ino::none) {
      notes_[note.ino] = note;
    }
  }
}

void CloseNotes::put(const ClosedFile& note) { unwritten_.push_back(notes_[note.ino] = note); }

void CloseNotes::erase(Ino file) {
  if (notes_.erase(file) > 0) unwritten_.push_back({.ino = file, .time = kErased});
}

void CloseNotes::write() {
  if (unwritten_.empty() || path_.empty()) return;
  const bool is_mostly_stale = notes_.empty() || records_ > 2 * notes_.size() + kSpareRecords;
  const Status written = has_failed_ || is_mostly_stale ? rewrite() : append();
  unwritten_.clear();
  if (!written && !has_failed_)
    log_warning("cannot note closed files for the next daemon: ", written.error().message);
  has_failed_ = !written;
}

Status CloseNotes::append() {
  records_ += unwritten_.size();
  return write_records(path_, O_APPEND, unwritten_);
}

Status CloseNotes::rewrite() {
  std::vector<ClosedFile> records;
  for (const auto& [file, note] : notes_) records.push_back(note);
  records_ = records.size();
  if (records.empty()) return write_records(path_, O_TRUNC, records);
  const std::string draft = path_ + ".new";
  AHEAD_TRY(write_records(draft, O_TRUNC, records));
  if (::rename(draft.c_str(), path_.c_str()) != 0) return system_error(path_);
  return {};
}

}  // namespace ahead::client
