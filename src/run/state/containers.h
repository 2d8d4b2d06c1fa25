// Intrusive containers for the job's shared memory, where all zeros is empty.
#pragma once

#include <atomic>

#include "base/check.h"
#include "run/state/keys.h"
#include "run/state/lock_annotations.h"

namespace ahead::run {

template <class T>
struct Link {
  T* previous = nullptr;
  T* next = nullptr;
};

// Of items that have a member `Link<T> link`. The current item may be removed while iterating.
template <class T>
class List {
 public:
  class Iterator {
   public:
    explicit Iterator(T* item) : item_(item), next_(item ? item->link.next : nullptr) {}
    T& operator*() const { return *item_; }
    void operator++() { *this = Iterator(next_); }
    bool operator==(const Iterator& other) const { return item_ == other.item_; }

   private:
    T* item_;
    T* next_;
  };

  Iterator begin() const { return Iterator(first_); }
  Iterator end() const { return Iterator(nullptr); }
  T* first() const { return first_; }
  T* last() const { return last_; }
  bool empty() const { return !first_; }

  void push(T& item) {
    AHEAD_CHECK(&item != last_ && &item != first_);
    item.link = {.previous = last_};
    (last_ ? last_->link.next : first_) = &item;
    last_ = &item;
  }
  void remove(T& item) {
    // It is in this list, as far as its neighbours can tell.
    AHEAD_CHECK((item.link.previous ? item.link.previous->link.next : first_) == &item);
    AHEAD_CHECK((item.link.next ? item.link.next->link.previous : last_) == &item);
    (item.link.previous ? item.link.previous->link.next : first_) = item.link.next;
    (item.link.next ? item.link.next->link.previous : last_) = item.link.previous;
  }

 private:
  T* first_ = nullptr;
  T* last_ = nullptr;
};

template <class T>
struct Entry {
  Key key = 0;
  T* next = nullptr;
};

// Faults a page in, which is better done before taking the job's lock. All of the job's memory
// stays mapped, so a stale pointer does no harm.
inline void touch(const void* address) {
  if (address) asm volatile("" : : "r"(*static_cast<const volatile char*>(address)));
}

// A hash table of items that have an Entry<T>. Only might_have() and touch() may be called without
// the lock. It is small, since every process pays for the pages that it touches, so each bucket
// also has a few bits that rule most keys out.
template <class T, Entry<T> T::*entry = &T::entry>
class Table {
 public:
  bool might_have(Key key) const { return buckets_[key % kBuckets] & bit_for(key); }
  void touch(Key key) const { run::touch(first(key)); }

  T* find(Key key, auto matches) const REQUIRES_JOB_LOCK {
    T* item = might_have(key) ? first(key) : nullptr;
    while (item && ((item->*entry).key != key || !matches(*item))) item = (item->*entry).next;
    return item;
  }
  T* find(Key key) const REQUIRES_JOB_LOCK {
    return find(key, [](const T&) { return true; });
  }

  void for_each(auto visit) const REQUIRES_JOB_LOCK {
    for (size_t bucket = 0; bucket < kBuckets; bucket++) {
      for (T* item = first(bucket); item; item = (item->*entry).next) visit(*item);
    }
  }

  void add(Key key, T& item) REQUIRES_JOB_LOCK {
    item.*entry = {key, first(key)};
    set(key, &item, (buckets_[key % kBuckets] & ~kAddressBits) | bit_for(key));
  }
  void remove(T& item) REQUIRES_JOB_LOCK {
    const Key key = (item.*entry).key;
    T* head = first(key);
    uint64_t bits = 0;
    bool was_there = false;
    for (T** link = &head; *link;) {
      Entry<T>& linked = (*link)->*entry;
      if (*link == &item) {
        *link = linked.next;
        was_there = true;
      } else {
        bits |= bit_for(linked.key);
        link = &linked.next;
      }
    }
    AHEAD_CHECK(was_there);
    set(key, head, bits);
  }

 private:
  static constexpr size_t kBuckets = 2048;
  static constexpr uint64_t kAddressBits = (uint64_t{1} << 48) - 1;

  static uint64_t bit_for(Key key) { return uint64_t{1} << (48 + key / kBuckets % 16); }
  T* first(Key key) const { return reinterpret_cast<T*>(buckets_[key % kBuckets] & kAddressBits); }
  void set(Key key, T* head, uint64_t bits) {
    buckets_[key % kBuckets].store(reinterpret_cast<uint64_t>(head) | bits,
                                   std::memory_order_release);
  }

  std::atomic<uint64_t> buckets_[kBuckets];
};

}  // namespace ahead::run
