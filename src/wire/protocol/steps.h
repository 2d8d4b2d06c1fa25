// The body of a batch: guesses and mutations in causal order. Most bytes on the wire are these,
// so inode numbers and times are sent as differences and unused fields not at all.
#pragma once

#include <string>
#include <variant>

#include "fs/guess.h"
#include "fs/mutation.h"
#include "wire/protocol/codec.h"

namespace ahead::inline wire {

using Step = std::variant<Guess, Mutation>;

// What the next step's numbers are relative to.
struct StepContext {
  uint64_t original = 0;  // of a copy
  uint64_t ino = 0;
  uint64_t folder = 0;
  uint64_t time = 0;
  uint64_t author = 0;
  uint64_t heard = 0;
};

class StepWriter {
 public:
  void reserve(size_t bytes) { bytes_.reserve(bytes); }
  void add(const Guess& guess);
  void add(const Mutation& mutation);

  uint32_t count() const { return count_; }
  size_t size() const { return bytes_.size(); }
  std::string finish() && { return std::move(bytes_); }

 private:
  std::string bytes_;
  StepContext context_;
  uint32_t count_ = 0;
};

// The steps borrow from `bytes`.
class StepReader {
 public:
  // Between two steps.
  struct Place {
    std::string_view rest;
    StepContext context;
  };

  explicit StepReader(std::string_view bytes) : place_{bytes} {}

  // Null at the end, and at malformed input. The step lasts until the next call.
  const Step* next();
  bool malformed() const { return is_malformed_; }
  const Place& place() const { return place_; }
  void go_to(const Place& place) { place_ = place; }

 private:
  Place place_;
  bool is_malformed_ = false;
  Step step_;
};

}  // namespace ahead::inline wire
