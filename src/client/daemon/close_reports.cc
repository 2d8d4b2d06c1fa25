#include "client/daemon/close_reports.h"

#include <asio/post.hpp>

namespace ahead::client {

std::vector<ClosedFile> CloseReports::resume(std::string path) {
  notes_.open(std::move(path));
  std::vector<ClosedFile> of_jobs;
  for (const auto& [file, note] : notes_.all()) {
    if (note.time == 0) {
      of_jobs.push_back(note);
    } else {
      volumes_[volume_of(file)].unsent.insert(file);
    }
  }
  if (!volumes_.empty()) send_later();
  return of_jobs;
}

void CloseReports::note(Ino file, std::optional<Version> content, bool is_closed) {
  if (has_stopped_) return;
  if (!content) {
    notes_.erase(file);
  } else if (!is_closed) {
    notes_.put({.ino = file, .content = *content});
  } else {
    const Time now = wall_time().count() + router_.link(VolumeId::root).timing().clock_offset();
    notes_.put({.ino = file, .content = *content, .time = now});
    volumes_[volume_of(file)].unsent.insert(file);
  }
  write_soon();
}

void CloseReports::send() {
  for (auto& [id, volume] : volumes_) send(id, volume);
}

void CloseReports::send(VolumeId id, Volume& volume) {
  if (has_stopped_ || volume.is_waiting || volume.unsent.empty()) return;
  Link& link = router_.link(id);
  link.note_use();
  if (!link.is_connected()) return send_later();
  TellOfCloses news;
  while (!volume.unsent.empty() && news.files.size() < kInodesKeptOpenAtOnce) {
    const auto note = notes_.all().find(volume.unsent.extract(volume.unsent.begin()).value());
    if (note != notes_.all().end() && note->second.time != 0) news.files.push_back(note->second);
  }
  if (news.files.empty()) return;
  // While a group is being upgraded, its servers only pass the news on.
  if (link.version() < kStoredClosesVersion) {
    link.tell(news);
    settle(volume, news.files, news.files.size());
    return send(id, volume);
  }
  volume.is_waiting = true;
  link.ask(news, Lane::urgent, [this, id, &volume, sent = news.files](const Reply& reply) {
    if (reply.more) return;
    volume.is_waiting = false;
    const size_t confirmed = reply.error ? 0 : std::min<size_t>(reply.applied, sent.size());
    settle(volume, sent, confirmed);
    confirmed > 0 ? send(id, volume) : send_later();
  });
}

void CloseReports::settle(Volume& volume, const std::vector<ClosedFile>& sent, size_t confirmed) {
  for (const ClosedFile& file : std::span(sent).first(confirmed)) {
    const auto note = notes_.all().find(file.ino);
    if (note != notes_.all().end() && note->second == file) notes_.erase(file.ino);
  }
  for (const ClosedFile& file : std::span(sent).subspan(confirmed)) volume.unsent.insert(file.ino);
  write_soon();
}

// One write serves all the files of a verdict.
void CloseReports::write_soon() {
  if (!notes_.has_unwritten() || std::exchange(will_write_, true)) return;
  asio::post(timer_.get_executor(), [this] {
    will_write_ = false;
    if (!has_stopped_) notes_.write();
  });
}

void CloseReports::send_later() {
  if (has_stopped_ || std::exchange(will_send_, true)) return;
  timer_.expires_after(std::chrono::milliseconds(250));
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    will_send_ = false;
    send();
  });
}

void CloseReports::stop() {
  if (!std::exchange(has_stopped_, true)) notes_.write();
}

}  // namespace ahead::client
