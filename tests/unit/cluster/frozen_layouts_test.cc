// Once a release has sent or stored a struct, its original members may never change: see
// docs/internals/formats.md. This compares each one's layout with frozen_layouts.txt. A new message
// or row needs a new line there, but a line that exists must not be edited.
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "base/log.h"
#include "server/cluster/etcd_log.h"
#include "server/cluster/peers/messages.h"
#include "server/sequencer/change.h"
#include "server/store/entry.h"
#include "wire/protocol/xattrs.h"

namespace ahead::server::cluster {
namespace {

// Writes a type's layout: n for a number, s for a string, h for a hash, [] around a list's item,
// ? before an optional one, and {} around a struct's members. A variant may gain alternatives, so
// it is just v, and each of its alternatives is listed by itself.
class Layout {
 public:
  void operator()(const auto&... members) { (add(members), ...); }
  void require(bool) {}

  std::string text;

 private:
  template <Scalar T>
  void add(const T&) {
    text += 'n';
  }
  void add(const std::string&) { text += 's'; }
  void add(const std::string_view&) { text += 's'; }
  void add(const Hash&) { text += 'h'; }
  void add(const Homes&) { add(std::vector<Home>()); }
  template <class... T>
  void add(const std::variant<T...>&) {
    text += 'v';
  }
  template <class T, size_t N>
  void add(const std::array<T, N>&) {
    text += concat(N, '*');
    add(T{});
  }
  template <class T>
  void add(const std::optional<T>&) {
    text += '?';
    add(T{});
  }
  template <class T>
  void add(const std::vector<T>&) {
    text += '[';
    add(T{});
    text += ']';
  }
  template <class T>
  void add(const T& value) {
    text += '{';
    wire::fields_of(value, *this);
    text += '}';
  }
};

class Layouts {
 public:
  template <class T>
  void add(const std::string& name, const T& value) {
    Layout layout;
    layout(value);
    lines.insert(name + " " + layout.text);
  }
  template <class... T>
  void add(const std::string& name, const std::variant<T...>&) {
    int index = 0;
    (add(concat(name, "/", index++), T{}), ...);
  }

  std::set<std::string> lines;
};

std::set<std::string> layouts_of_today() {
  Layouts all;
#define ADD(Type) all.add(#Type, Type{})
  // Stored.
  ADD(ShareRow), ADD(InodeRow), ADD(NameRow), ADD(XattrsRow), ADD(LocksRow), ADD(OrphanRow);
  ADD(LeaseRow), ADD(RevokedRow), ADD(StreamRow), ADD(ProgressRow), ADD(Row), ADD(Change);
  ADD(UsageRow), ADD(SnapshotRow), ADD(SnapshotPlanRow);
  ADD(VolumeTable), ADD(FreezeRow), ADD(WallChange), ADD(Head), ADD(LogRecord), ADD(Membership);
  ADD(AppendEndsRow), ADD(SnapshotMark);
  ADD(NumbersTakenRow), ADD(UsedNumbersRow), ADD(HostRoll), ADD(ClosesRow), ADD(FolderSumRow);
  ADD(Losses), ADD(Sites), ADD(SiteCut);
  // Sent.
  ADD(ToServer), ADD(ToClient), ADD(Request::Question);
  ADD(VolumeQuestion::Body), ADD(Crossing), ADD(XattrChange);
  ADD(PeerCall), ADD(PeerReply), ADD(PeerRequest), ADD(Report), ADD(Snapshot);
#undef ADD
  return all.lines;
}

TEST(FrozenLayouts, NoMessageOrRowChangesItsOriginalMembers) {
  std::ifstream file(FROZEN_LAYOUTS);
  std::set<std::string> unlisted = layouts_of_today();
  for (std::string line; std::getline(file, line);) {
    EXPECT_TRUE(unlisted.erase(line)) << "This has changed; use AHEAD_ADDED_FIELDS: " << line;
  }
  for (const std::string& line : unlisted) ADD_FAILURE() << "If it is new, list it: " << line;
}

}  // namespace
}  // namespace ahead::server::cluster
