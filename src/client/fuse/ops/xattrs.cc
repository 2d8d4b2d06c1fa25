#include "wire/protocol/xattrs.h"

#include <sys/xattr.h>

#include <algorithm>

#include "client/fuse/ops/kernel_checks.h"
#include "client/fuse/ops/operations.h"
#include "fs/foreign_xattrs.h"

namespace ahead::client::mount {
namespace {

bool is_stored(std::string_view name) { return name.starts_with(kXattrPrefix); }

Result<Xattrs> fetch_all(Share& share, const Result<Inode>& inode) {
  AHEAD_TRY(inode);
  if (!inode->has_xattrs) return Xattrs{};
  const Result<std::string> bytes = share.client().xattrs(inode->ino);
  AHEAD_TRY(bytes);
  return decode_xattrs(*bytes);
}

Status reply_value(Request& request, std::string_view value, size_t room) {
  if (room != 0 && room < value.size()) return Error{ERANGE};
  if (room == 0) {
    request.reply(fuse_reply_xattr, value.size());
  } else {
    request.reply(fuse_reply_buf, value.data(), value.size());
  }
  return {};
}

Result<std::string> find_list(Request& request, fuse_ino_t node, ListKind kind) {
  if (auto list = access_list_if_check(request, node)) return std::move(*list);
  const Result<Inode> inode = inode_to_show(request, ino_of(node));
  AHEAD_TRY(inode);
  return request.mount.share.client().access_list(*inode, kind);
}

Status get_list(Request& request, fuse_ino_t node, ListKind kind, size_t room) {
  const Result<std::string> list = find_list(request, node, kind);
  AHEAD_TRY(list);
  return list->empty() ? Error{ENODATA} : reply_value(request, *list, room);
}

Status get_one(Request& request, fuse_ino_t node, const char* name, size_t room) {
  if (MountTraits::is_exported) AHEAD_TRY(request.note_repeatable());
  if (const auto kind = list_kind_of(name))
    return node == kByInodeNode ? Error{ENODATA} : get_list(request, node, *kind, room);
  // The kernel asks for security.capability before each write.
  if (!is_stored(name)) return Error{error_for_foreign_xattr(name)};
  const Result<Inode> inode = request.walk().confirmed(ino_of(node));
  if (inode && !request.mount.share.user().may(R_OK, *inode)) return Error{EACCES};
  const Result<Xattrs> all = fetch_all(request.mount.share, inode);
  AHEAD_TRY(all);
  const auto found = std::ranges::find(*all, name, &Xattr::name);
  if (found == all->end()) return Error{ENODATA};
  return reply_value(request, found->value, room);
}

Result<std::vector<std::string>> fetch_names(Share& share, const Result<Inode>& inode) {
  const Result<Xattrs> all = fetch_all(share, inode);
  if (inode && !all && all.error().code == EACCES) return share.client().xattr_names(inode->ino);
  AHEAD_TRY(all);
  std::vector<std::string> names;
  for (const Xattr& xattr : *all) names.push_back(xattr.name);
  return names;
}

Status list_all(Request& request, fuse_ino_t node, size_t room) {
  const Result<Inode> inode = request.walk().confirmed(ino_of(node));
  const auto all = fetch_names(request.mount.share, inode);
  AHEAD_TRY(all);
  std::string names;
  for (const ListKind kind : kListKinds) {
    if (inode->has_list(kind)) names.append(xattr_of(kind)).push_back('\0');
  }
  for (const std::string& name : *all) names.append(name).push_back('\0');
  return reply_value(request, names, room);
}

Mutation setting_of_all(Ino ino, std::string_view bytes) {
  return {.verb = Verb::set_xattrs, .ino = ino, .data = bytes};
}

// With a guess of the inode's access, if the change was made from that. ERESTART if it is wrong.
Status save(Request& request, Mutation change, std::optional<Guess> guess) {
  Share& share = request.mount.share;
  const Ino ino = change.ino;
  change.time = share.client().now();
  return share.change_access(change, [&]() -> Status {
    StepWriter steps;
    if (guess) steps.add(*guess);
    steps.add(change);
    AHEAD_TRY(request.await_servers(ino));
    const Guards guards = share.client().held_locks().guards_of(request.thread);
    const Result<Verdict> verdict = request.deliver(
        ino, [&](const Expires& expires) { return share.submit(steps, guards, expires).get(); });
    if (!verdict) return Error{EIO};
    return passed(*verdict) ? Status() : Error{first_error(*verdict) ?: ERESTART};
  });
}

// For a user who may not read the others, or whose guess of them has failed.
Status put_blindly(Request& request, Ino ino, const char* name,
                   std::optional<std::string_view> value, int flags) {
  const XattrChange change{.name = name,
                           .value = std::optional<std::string>(value),
                           .must_be_new = (flags & XATTR_CREATE) != 0,
                           .must_exist = (flags & XATTR_REPLACE) != 0};
  Status made = save(request, setting_of_all(ino, encode_xattr_change(change)), std::nullopt);
  const bool are_servers_older = !made && made.error().code == EINVAL && name != kXattrPrefix;
  return are_servers_older ? Error{EACCES} : made;
}

Status put_list(Request& request, Ino ino, ListKind kind, std::string_view list) {
  Share& share = request.mount.share;
  request.mount.handles.drain(ino);  // as for a chmod
  const Result<Inode> inode = inode_to_show(request, ino);
  AHEAD_TRY(inode);
  if (const int error = check_list_for(*inode, kind, list)) return Error{error};
  if (kind == ListKind::defaults && !inode->is_folder()) return {};  // it removes nothing
  Status made =
      save(request, change_of_list(*inode, kind, list), guess_about(*inode, Aspect::access));
  if (!made && made.error().code == ERESTART)
    made = save(request, setting_of_list(ino, kind, list), std::nullopt);
  if (made) return {};
  // Servers before version 9 take it for an extended attribute, which no FIFO or socket may have.
  if (made.error().code == EPERM && share.user().owns(*inode)) return Error{EOPNOTSUPP};
  return Error{error_for_refused_list(made.error().code)};
}

// They are stored together, so if another client has changed one meanwhile, the servers must merge.
Status put(Request& request, Ino ino, const char* name, std::optional<std::string_view> value,
           int flags) {
  if (const auto kind = list_kind_of(name))
    return put_list(request, ino, *kind, value && !value->empty() ? *value : kListHeader);
  if (!is_stored(name)) return Error{EOPNOTSUPP};
  Share& share = request.mount.share;
  for (Result<Inode> inode = request.walk().confirmed(ino);; inode = share.inode(ino, true)) {
    Result<Xattrs> all = fetch_all(share, inode);
    if (inode && !all && all.error().code == EACCES)
      return put_blindly(request, ino, name, value, flags);
    AHEAD_TRY(all);
    const bool existed = std::erase_if(*all, [&](const Xattr& old) { return old.name == name; });
    if (existed && (flags & XATTR_CREATE)) return Error{EEXIST};
    if (!existed && (flags & XATTR_REPLACE)) return Error{ENODATA};
    if (value) all->push_back({name, std::string(*value)});

    Status made = save(request, setting_of_all(ino, encode_xattrs(*all)),
                       guess_about(*inode, Aspect::access));
    if (made || made.error().code != ERESTART) return made;
    made = put_blindly(request, ino, name, value, flags);
    if (made || made.error().code != EACCES) return made;  // which older servers give
  }
}

Status set_one(Request& request, fuse_ino_t node, const char* name, const char* value, size_t size,
               int flags) {
  return put(request, ino_of(node), name, std::string_view(value, size), flags);
}

Status remove_one(Request& request, fuse_ino_t node, const char* name) {
  if (request.is_self_access()) {  // see SelfAccess::ask_between_writes
    if (const auto open = request.mount.handles.open_inode(ino_of(node))) open->end_call();
    return strcmp(name, Echoes::kAttribute) == 0 ? Status() : Error{ENODATA};
  }
  return put(request, ino_of(node), name, std::nullopt, XATTR_REPLACE);
}

}  // namespace

void add_xattr_operations(fuse_lowlevel_ops& operations) {
  operations.getxattr = serve<get_one>;
  operations.listxattr = serve<list_all>;
  operations.setxattr = serve<set_one>;
  operations.removexattr = serve<remove_one>;
}

}  // namespace ahead::client::mount
