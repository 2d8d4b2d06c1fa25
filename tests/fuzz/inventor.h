// Makes a fuzzer's bytes into well-formed messages, mostly about things that exist.
#pragma once

#include <fcntl.h>
#include <fuzzer/FuzzedDataProvider.h>

#include <deque>

#include "wire/protocol/messages.h"
#include "wire/protocol/steps.h"

namespace ahead {

class Inventor {
 public:
  Inventor(const uint8_t* bytes, size_t size) : data_(bytes, size) {}

  bool exhausted() { return data_.remaining_bytes() == 0; }
  size_t below(size_t limit) { return data_.ConsumeIntegralInRange<size_t>(0, limit - 1); }

  template <class T>
  T make() {
    T value{};
    invent(value);
    return value;
  }

  // Of each of the variant's alternatives.
  template <class Variant>
  std::vector<Variant> one_of_each() {
    std::vector<Variant> all(std::variant_size_v<Variant>);
    for (size_t index = 0; index < all.size(); index++) invent(all[index], index);
    return all;
  }

  void operator()(auto&... values) { (invent(values), ...); }
  void require(bool) {}

  // What to choose from.
  std::vector<Ino> inos;
  std::vector<Hash> hashes;
  std::vector<std::string> names;
  std::vector<uint64_t> numbers;
  std::vector<StreamId> streams;  // if there are none, they are among the numbers

 private:
  bool strays() { return below(256) == 255; }
  const auto& among(const auto& choices) { return choices[below(choices.size())]; }

  template <Scalar T>
  void invent(T& value) {
    if constexpr (sizeof(T) == 1) {
      value = static_cast<T>(data_.ConsumeIntegral<uint8_t>());
    } else {
      value = static_cast<T>(strays() ? data_.ConsumeIntegral<uint64_t>() : among(numbers));
    }
  }
  void invent(Ino& ino) { ino = strays() ? Ino{make<uint64_t>()} : among(inos); }
  void invent(StreamId& stream) {
    stream = streams.empty() ? StreamId{make<uint64_t>()} : among(streams);
  }
  void invent(Hash& hash) { hash = among(hashes); }
  void invent(std::string& text) {
    text = strays() ? data_.ConsumeRandomLengthString() : among(names);
  }
  void invent(std::string_view& text) { text = texts_.emplace_back(make<std::string>()); }
  void invent(Guess& guess) { (*this)(guess.aspect, guess.ino, guess.name, guess.value); }
  void invent(Mutation& m) {
    m.verb = static_cast<Verb>(below(static_cast<size_t>(Verb::lock) + 1));
    m.flags = data_.ConsumeIntegral<uint16_t>() | (below(4) == 0 ? Mutation::kCopies : 0u);
    (*this)(m.ino, m.folder, m.name, m.mode, m.data, m.to_folder, m.to_name, m.offset, m.length,
            m.uid, m.gid, m.owner, m.time, m.atime, m.mtime);
  }
  template <class T>
  void invent(std::vector<T>& items) {
    items.resize(below(5));
    for (T& item : items) invent(item);
  }
  template <class T, size_t N>
  void invent(std::array<T, N>& items) {
    for (T& item : items) invent(item);
  }
  template <class T>
  void invent(std::optional<T>& item) {
    if (below(2)) invent(item.emplace());
  }
  template <class... T>
  void invent(std::variant<T...>& choice) {
    invent(choice, below(sizeof...(T)));
  }
  template <class... T>
  void invent(std::variant<T...>& choice, size_t left) {
    ((left-- == 0 ? invent(choice.template emplace<T>()) : void()), ...);
  }
  template <class T>
  void invent(T& value) {
    fields_of(value, *this);
  }

  FuzzedDataProvider data_;
  std::deque<std::string> texts_;
};

}  // namespace ahead
