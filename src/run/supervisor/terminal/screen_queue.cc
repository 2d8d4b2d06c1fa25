#include "run/supervisor/terminal/screen_queue.h"

#include <algorithm>
#include <utility>

#include "run/state/terminal_mark.h"

namespace ahead::run {
namespace {

// For one write to the screen, which neither Ctrl-S nor Ctrl-C can cut short.
constexpr size_t kPieceBytes = 16384;
constexpr size_t kTabWidth = 8;

void advance(size_t& column, std::string_view bytes) {
  const size_t start = bytes.rfind('\r');
  for (const unsigned char byte : bytes.substr(start == bytes.npos ? 0 : start)) {
    const bool continues_character = (byte & 0xc0) == 0x80;
    if (byte == '\r') column = 0;
    if (byte == '\t') column += kTabWidth - column % kTabWidth;
    if (byte == '\b' && column > 0) column--;
    if (byte >= ' ' && byte != 0x7f && !continues_character) column++;
  }
}

}  // namespace

ScreenQueue::ScreenQueue(uint64_t mark_secret)
    : secret_(mark_secret),
      prefix_(TerminalMark{mark_secret, 0}.text().data(), TerminalMark::kPrefixSize) {}

void ScreenQueue::add_from_kernel(std::string_view bytes) {
  const std::string text = std::exchange(fragment_, {}).append(bytes);
  std::string_view rest = text;
  for (size_t start; (start = rest.find(prefix_)) != rest.npos;) {
    add_unmarked(rest.substr(0, start));
    rest.remove_prefix(start);
    uint64_t value = 0;
    size_t size = prefix_.size();
    for (; size < std::min(rest.size(), TerminalMark::kSize); size++) {
      const size_t digit = TerminalMark::kDigits.find(rest[size]);
      if (digit == rest.npos) break;
      value |= digit << 4 * (size - prefix_.size());
    }
    if (size == TerminalMark::kSize) {
      add_mark(value);
    } else if (size == rest.size()) {
      fragment_ = rest;
    }
    rest.remove_prefix(size);
  }
  const size_t last = rest.rfind(prefix_.front());
  if (last != rest.npos && prefix_.starts_with(rest.substr(last))) {
    fragment_ = rest.substr(last);
    rest = rest.substr(0, last);
  }
  add_unmarked(rest);
}

void ScreenQueue::add_mark(uint64_t value) {
  padding_due_ = value & TerminalMark::kPadding ? value % kTabWidth : 0;
  if (padding_due_ > 0) return;
  const bool is_drain = value & TerminalMark::kDrain;
  // One that is no higher than an earlier mark is passed when that is.
  if (!is_drain && value <= std::max(highest_mark_, progress_.placed)) return;
  if (!is_drain) highest_mark_ = value;
  (is_drain && waiting_.empty() ? ready_ : waiting_).push_back({.mark = value});
}

void ScreenQueue::add_unmarked(std::string_view bytes) {
  advance(kernels_column_, bytes);
  for (; padding_due_ > 0 && bytes.starts_with(' '); padding_due_--) bytes.remove_prefix(1);
  if (!bytes.empty()) padding_due_ = 0;
  if (waiting_.empty()) return add_ready(bytes);
  waiting_.back().bytes += bytes;
  waiting_bytes_ += bytes.size();
}

void ScreenQueue::add_ready(std::string_view bytes, bool adds_returns) {
  while (!bytes.empty()) {
    if (ready_.empty() || ready_.back().bytes.size() >= kPieceBytes) ready_.emplace_back();
    const bool is_newline = adds_returns && bytes.front() == '\n';
    std::string_view part = bytes.substr(0, kPieceBytes);
    if (adds_returns) part = is_newline ? "\r\n" : part.substr(0, part.find('\n'));
    ready_.back().bytes += part;
    advance(column_, part);
    ready_bytes_ += part.size();
    bytes.remove_prefix(is_newline ? 1 : part.size());
  }
}

void ScreenQueue::pass_marks_through(uint64_t at) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const Run& run = waiting_.front();
    if (run.mark & TerminalMark::kDrain) {
      ready_.push_back({.mark = run.mark});
    } else if (run.mark > at) {
      break;
    }
    add_ready(run.bytes);
    waiting_bytes_ -= run.bytes.size();
  }
  progress_.placed = std::max(progress_.placed, at);
}

void ScreenQueue::add_confirmed(ToCopier header, std::string_view bytes) {
  pass_marks_through(header.at - 1);
  add_ready(bytes, header.adds_returns);
  pass_marks_through(header.at);
}

void ScreenQueue::give_up_fragment() { add_unmarked(std::exchange(fragment_, {})); }

void ScreenQueue::give_up_marks() {
  give_up_fragment();
  pass_marks_through(UINT64_MAX);
}

void ScreenQueue::discard_ready() {
  for (Run& run : ready_) run.bytes = std::string();
  ready_bytes_ = 0;
}

std::string ScreenQueue::padding() const {
  const size_t missing = (column_ - kernels_column_) % kTabWidth;
  if (missing == 0 || !waiting_.empty()) return {};
  const auto mark = TerminalMark{secret_, TerminalMark::kPadding | missing}.text();
  return std::string(mark.begin(), mark.end()).append(missing, ' ');
}

std::string ScreenQueue::take() {
  std::string bytes;
  for (; bytes.empty() && !ready_.empty(); ready_.pop_front()) {
    progress_.drained = std::max(progress_.drained, ready_.front().mark & ~TerminalMark::kDrain);
    bytes = std::move(ready_.front().bytes);
  }
  ready_bytes_ -= bytes.size();
  return bytes;
}

}  // namespace ahead::run
