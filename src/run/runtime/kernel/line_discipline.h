// What a terminal's modes make the kernel do with output.
#pragma once

#include <asm/termbits.h>

namespace ahead::run {

// A carriage return before each newline.
inline bool adds_returns(const termios& modes) {
  return modes.c_oflag & OPOST && modes.c_oflag & ONLCR;
}

// Whether it does nothing but that.
inline bool has_plain_output(const termios& modes) {
  return modes.c_line == 0 && !(modes.c_lflag & (TOSTOP | FLUSHO)) &&
         !(modes.c_oflag & OPOST &&
           (modes.c_oflag & (OLCUC | OCRNL | ONOCR) || (modes.c_oflag & TABDLY) == XTABS));
}

}  // namespace ahead::run
