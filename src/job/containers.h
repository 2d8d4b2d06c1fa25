// Intrusive containers for the job's shared memory, where all zeros is empty.
#pragma once

#include <atomic>

#include "speculation/keys.h"

namespace ahead {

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
    item.link = {.previous = last_};
    (last_ ? last_->link.next : first_) = &item;
    last_ = &item;
  }
  void remove(T& item) {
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

// A hash table of items that have an Entry<T>. Only might_have() may be called without the lock.
template <class T, Entry<T> T::*entry = &T::entry>
class Table {
 public:
  bool might_have(Key key) const { return buckets_[key % kBuckets].load() != nullptr; }

  T* find(Key key, auto matches) const {
    T* item = buckets_[key % kBuckets].load(std::memory_order_relaxed);
    while (item && ((item->*entry).key != key || !matches(*item))) item = (item->*entry).next;
    return item;
  }
  T* find(Key key) const {
    return find(key, [](const T&) { return true; });
  }

  void for_each(auto visit) const {
    for (const auto& bucket : buckets_) {
      for (T* item = bucket; item; item = (item->*entry).next) visit(*item);
    }
  }

  void add(Key key, T& item) {
    auto& bucket = buckets_[key % kBuckets];
    item.*entry = {key, bucket.load(std::memory_order_relaxed)};
    bucket.store(&item, std::memory_order_release);
  }
  void remove(T& item) {
    auto& bucket = buckets_[(item.*entry).key % kBuckets];
    T* before = bucket.load(std::memory_order_relaxed);
    if (before == &item) return bucket.store((item.*entry).next, std::memory_order_release);
    while ((before->*entry).next != &item) before = (before->*entry).next;
    (before->*entry).next = (item.*entry).next;
  }

 private:
  // 64 KiB: the kernel maps that much for one page fault.
  static constexpr size_t kBuckets = 8192;

  std::atomic<T*> buckets_[kBuckets];
};

}  // namespace ahead
