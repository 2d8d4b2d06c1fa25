#include "run/supervisor/start/notice.h"

#include <termios.h>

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

}  // namespace

void Notice::show(const std::string& text) {
  if (has_line_) return;
  if (!is_screen_in_use()) return has_line_ = true, tell_user(text);
  if (std::exchange(has_title_, true)) return;
  std::string title = text;  // part of it is a server's
  std::erase_if(title, [](unsigned char byte) { return byte < ' ' || byte > '~'; });
  // The old title is pushed on the terminal's stack. The first bell only ends the new one.
  std::ignore = write_all(STDERR_FILENO, "\33[22;2t\33]2;ahead: " + title + "\a\a");
}

void Notice::end() {
  has_line_ = false;
  if (std::exchange(has_title_, false)) std::ignore = write_all(STDERR_FILENO, "\33]2;\a\33[23;2t");
}

}  // namespace ahead::run
