#include "run/supervisor/start/notice.h"

#include <termios.h>

#include <future>

#include "run/supervisor/output/worker.h"
#include "run/supervisor/start/region.h"
#include "run/supervisor/terminal/own_terminal.h"

namespace ahead::run {
namespace {

// Editors, pagers and a shell at its prompt take keys one by one, and keep track of the cursor.
bool is_screen_in_use() {
  termios modes;
  return ::tcgetattr(own_terminal().modes_fd(), &modes) == 0 && !(modes.c_lflag & ICANON) &&
         std::string_view(std::getenv("TERM") ?: "dumb") != "dumb";
}

bool is_log_on_share = false;
std::mutex outage_mutex;
std::optional<std::string> kept_for_log;  // during an outage

void write_in_passing(const std::string& text) {
  if (const std::lock_guard lock(outage_mutex); kept_for_log) return void(*kept_for_log += text);
  const auto written = std::make_shared<std::promise<void>>();
  const std::future<void> done = written->get_future();
  const auto write = [text, written] {
    std::ignore = write_all(STDERR_FILENO, text);
    written->set_value();
  };
  if (!try_to_start_thread(write)) write();
  done.wait_for(std::chrono::seconds(2));
}

}  // namespace

void tell_user_in_passing(const std::string& line) { write_in_passing("ahead: " + line + "\n"); }

void note_device_of_share(uint64_t device) {
  struct stat log;
  is_log_on_share =
      stat_without_asking(STDERR_FILENO, log) == 0 && S_ISREG(log.st_mode) && log.st_dev == device;
}

void note_outage(bool is_on) {
  std::optional<std::string> kept;
  if (const std::lock_guard lock(outage_mutex); !is_on) {
    kept.swap(kept_for_log);
  } else if (is_log_on_share && !kept_for_log) {
    kept_for_log.emplace();
  }
  if (kept && !kept->empty()) write_in_passing(*kept);
}

void Notice::show(const std::string& text) {
  if (has_line_) return;
  if (!is_screen_in_use()) return has_line_ = true, tell_user_in_passing(text);
  if (std::exchange(has_title_, true)) return;
  std::string title = text;  // part of it is a server's
  std::erase_if(title, [](unsigned char byte) { return byte < ' ' || byte > '~'; });
  // The old title is pushed on the terminal's stack. The first bell only ends the new one.
  write_in_passing("\33[22;2t\33]2;ahead: " + title + "\a\a");
}

void Notice::end() {
  has_line_ = false;
  if (std::exchange(has_title_, false)) write_in_passing("\33]2;\a\33[23;2t");
}

}  // namespace ahead::run
