#include "wire/protocol/steps.h"

#include "fs/free_space.h"
#include "wire/protocol/named_links.h"

namespace ahead::inline wire {
namespace {

// A step starts with its Aspect, or with this plus its Verb.
constexpr uint8_t kFirstVerb = 8;

template <class T>
void relative(Encoder& encode, const T& value, uint64_t& previous) {
  const uint64_t change = static_cast<uint64_t>(value) - previous;
  encode((change << 1) ^ -(change >> 63));
  previous += change;
}

template <class T>
void relative(Decoder& decode, T& value, uint64_t& previous) {
  uint64_t folded = 0;
  decode(folded);
  previous += (folded >> 1) ^ -(folded & 1);
  value = static_cast<T>(previous);
}

// A server before version 9 ignores the high bits.
constexpr int kUmaskedShift = 16;

void mode_of_creation(Encoder& encode, const Mutation& creation) {
  encode(creation.mode | creation.umasked << kUmaskedShift);
}

void mode_of_creation(Decoder& decode, Mutation& creation) {
  decode(creation.mode);
  creation.umasked = creation.mode >> kUmaskedShift;
  creation.mode -= creation.umasked << kUmaskedShift;
}

void guess_fields(auto& visit, auto& guess, StepContext& context) {
  if (guess.aspect != Aspect::name) {
    relative(visit, guess.ino, context.ino);
    visit(guess.value);
    return;
  }
  relative(visit, guess.ino, context.folder);
  bool present = guess.value != 0;
  visit(guess.name, present);
  if (present) relative(visit, guess.value, context.ino);
}

void mutation_fields(auto& visit, auto& m, StepContext& context) {
  visit(m.flags);
  relative(visit, m.time, context.time);
  if (m.has(Mutation::kHasAuthor)) {
    relative(visit, m.author, context.author);
    relative(visit, m.heard, context.heard);
  }
  if (m.verb != Verb::remove && m.verb != Verb::rename) relative(visit, m.ino, context.ino);
  if (m.verb <= Verb::rename) {
    relative(visit, m.folder, context.folder);
    visit(m.name);
    if (m.has(Mutation::kOfVolume)) visit(m.offset);  // the number of its NameGhost
  }
  switch (m.verb) {
    case Verb::create:
      if (m.has(Mutation::kCopies)) relative(visit, m.to_folder, context.original);
      return mode_of_creation(visit, m), visit(m.data);
    case Verb::remove:
      return;
    case Verb::link:
      if (!m.has(kOnlyIfNamed)) return;
      [[fallthrough]];
    case Verb::rename:
      relative(visit, m.to_folder, context.folder);
      return visit(m.to_name);
    case Verb::set_attributes:
      return visit(m.mode, m.uid, m.gid, m.atime, m.mtime);
    case Verb::resize:
      return visit(m.offset);
    case Verb::write:
      return visit(m.offset, m.data);
    case Verb::zero:
      return visit(m.offset, m.length);
    case Verb::set_xattrs:
      return visit(m.data);
    case Verb::lock:
      return visit(m.mode, m.owner, m.offset, m.length);
  }
  visit.require(false);
}

}  // namespace

[[gnu::flatten]] void StepWriter::add(const Guess& guess) {
  Encoder encode(bytes_);
  encode(guess.aspect);
  guess_fields(encode, guess, context_);
  count_++;
}

void StepWriter::add(const Mutation& mutation) {
  Encoder encode(bytes_);
  encode(kFirstVerb + static_cast<uint8_t>(mutation.verb));
  mutation_fields(encode, mutation, context_);
  count_++;
}

[[gnu::flatten]] const Step* StepReader::next() {
  if (place_.rest.empty()) return nullptr;
  Decoder decoder(place_.rest);  // a member would be stored again after each byte
  uint8_t tag = 0;
  decoder(tag);
  if (tag < kFirstVerb) {
    Guess& guess = step_.emplace<Guess>();
    guess.aspect = Aspect{tag};
    decoder.require(guess.aspect <= kFreeSpace);
    guess_fields(decoder, guess, place_.context);
  } else {
    Mutation& mutation = step_.emplace<Mutation>();
    mutation.verb = Verb(tag - kFirstVerb);
    mutation_fields(decoder, mutation, place_.context);
  }
  place_.rest = decoder.rest();
  is_malformed_ = !decoder.ok();
  return is_malformed_ ? nullptr : &step_;
}

}  // namespace ahead::inline wire
