#pragma once

#include "speculation/keys.h"

namespace ahead {

class Digest {
 public:
  void add(auto... words) { ((hash_ = mix(hash_, static_cast<uint64_t>(words))), ...); }
  void add_text(std::string_view text) { hash_ = hash_text(text, hash_); }
  template <class T>
  void add_bytes(const T& object) {
    add_text({reinterpret_cast<const char*>(&object), sizeof object});
  }
  Key hash() const { return hash_; }

 private:
  Key hash_ = 0;
};

}  // namespace ahead
