#include "client/fuse/state/shared_host.h"

#include <fcntl.h>
#include <signal.h>
#include <sys/file.h>

#include <asio/steady_timer.hpp>
#include <filesystem>

#include "base/durable.h"
#include "base/log.h"
#include "base/private_folder.h"
#include "base/threads.h"
#include "client/daemon/receipts.h"
#include "client/fuse/caller/system_call.h"
#include "wire/net/tls.h"
#include "wire/trust/authority.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;
using Acceptor = asio::local::stream_protocol::acceptor;
using Socket = asio::local::stream_protocol::socket;

constexpr int kHandleUserShift = 44;
constexpr auto kPause = 10ms;  // between looks at a client that is starting
constexpr auto kBetweenLookUps = 1s, kBetweenRenewals = 5s;
constexpr char kReplacements[] = "/replacements";  // the folders of users' later clients
constexpr char kFirstCaller[] = "/first-caller";   // has the groups of a uid that has no account
constexpr char kOfficeSocketName[] = "office";

// The folder's own path may be longer than a socket's address.
std::string address_in(const Fd& folder, const char* name) {
  return concat("/proc/self/fd/", folder.get(), "/", name);
}

Status listen_at(Acceptor& acceptor, const std::string& path, mode_t mode) {
  ::unlink(path.c_str());
  std::error_code error;
  acceptor.open({}, error);
  if (!error) ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  if (!error) acceptor.bind(path, error);
  if (!error && ::chmod(path.c_str(), mode) < 0) return system_error("the host's socket");
  if (!error) acceptor.listen(SOMAXCONN, error);
  if (error) return system_error("the host's socket", error);
  return {};
}

void after(const asio::any_io_executor& executor, Clock::duration delay, auto call) {
  const auto timer = std::make_shared<asio::steady_timer>(executor, delay);
  timer->async_wait([timer, call](std::error_code) { call(); });
}

void accept_each(Acceptor& acceptor, const std::function<void(Socket)>& take) {
  acceptor.async_accept([&acceptor, take](std::error_code error, Socket socket) {
    if (!error) take(std::move(socket));
    after(acceptor.get_executor(), error ? 1s : 0s,
          [&acceptor, take] { accept_each(acceptor, take); });
  });
}

// Users must be able to reach their own caches below it.
Status make_passable_folder(const std::string& path) {
  AHEAD_TRY(make_folder(path));
  return ::chmod(path.c_str(), 0711) < 0 ? system_error(path) : Status();
}

// As this machine knows the user. The servers go by their own directory if they can, and take the
// host's word only under HostPolicy::has_local_users.
Identity local_identity(const LocalUser& caller, const Result<Account>& account) {
  if (account) return account->user;
  // /proc gives the NFS server's threads root's groups.
  if (MountTraits::is_exported || caller.groups.empty()) return {caller.uid, kNobody.gid};
  Identity user{caller.uid, caller.groups[0],
                static_cast<uint32_t>(std::min(caller.groups.size() - 1, kMaxGroups))};
  std::copy_n(caller.groups.begin() + 1, user.group_count, user.groups.begin());
  return user;
}

// A client stays for as long as the daemon, and so does its place.
Status take_place_without_account(uid_t uid) {
  static auto& mutex = *new std::mutex;  // a starting thread may outlive main()
  static auto& placed = *new std::set<uid_t>;
  const std::lock_guard lock(mutex);
  if (placed.size() == kMaxUsersWithoutAccount && !placed.contains(uid))
    return Error{EACCES, "too many uids that have no account on this host are using the share"};
  placed.insert(uid);
  return {};
}

std::string folder_of(const ClientConfig& host, uid_t uid) {
  return concat(host.folder, "/users/", uid);
}

// They may have been renewed since the daemon started.
Credentials newest_of(const Credentials& host, const std::string& folder) {
  const auto now = Credentials::load(folder);
  const bool is_usable = now && now->servers_authority == host.servers_authority &&
                         Tls::create(*now) && now->holder()->host;
  return is_usable ? *now : host;
}

// Keeps the groups in a user's proxy those of their account, for as long as their client lives.
void follow_account(const std::weak_ptr<Tls>& client, const Credentials& host,
                    const std::string& folder, Identity signed_for, bool had_account) {
  for (; !client.expired(); std::this_thread::sleep_for(kBetweenLookUps)) {
    const Result<Account> account = look_up_account(signed_for.uid);
    had_account |= bool(account);
    const Identity user = account ? account->user : Identity{signed_for.uid, kNobody.gid};
    if (!had_account || user == signed_for) continue;
    const auto proxy = issue_proxy(newest_of(host, folder), user);
    if (const auto tls = client.lock(); tls && proxy && tls->replace_proxy(*proxy))
      signed_for = user;
  }
}

Time changed_at(const std::string& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) < 0
             ? 0
             : status.st_ctim.tv_sec * kSecond + status.st_ctim.tv_nsec;
}

}  // namespace

Result<SharedHost::Started> SharedHost::start_client(ClientConfig config, Credentials host,
                                                     const LocalUser& caller,
                                                     const std::string& folder,
                                                     std::weak_ptr<RevokedUsers> revoked_users,
                                                     const std::shared_ptr<HostRollKeeper>& roll) {
  const uid_t uid = caller.uid;
  const Result<Account> account = uid == 0 ? Account{} : look_up_account(uid);
  if (!account) AHEAD_TRY(take_place_without_account(uid));
  host = newest_of(host, config.credentials);
  const auto holder = host.holder();
  AHEAD_TRY(holder);
  AHEAD_CHECK(holder->host);
  const Identity user = holder->host->may_act_as(uid) ? local_identity(caller, account) : kNobody;
  const auto proxy = issue_proxy(host, user);
  AHEAD_TRY(proxy);
  const auto tls = Tls::create(*proxy);
  AHEAD_TRY(tls);
  if (holder->host->has_local_users && (*tls)->self().is_in_directory &&
      !try_to_start_thread(std::bind_front(follow_account, std::weak_ptr(*tls), host,
                                           config.credentials, user, bool(account))))
    return Error{EAGAIN, "no thread can be started"};
  config.guest = {uid, *tls, folder_of(config, uid)};
  config.folder = folder;
  config.cache_bytes = config.user_cache_bytes;
  AHEAD_TRY(make_passable_folder(config.folder));
  if (!account) std::ignore = replace_file(config.notes_folder() + kFirstCaller, encode(caller));
  Started started{*tls};
  started.revocation = std::make_unique<OwnRevocation>(
      (*tls)->context(), [revoked_users = std::move(revoked_users), keeper = std::weak_ptr(roll)] {
        if (const auto all = revoked_users.lock()) all->wake();
        if (const auto living = keeper.lock()) living->wake();
      });
  // Root and nobody cannot be barred, and a gateway's users have no pages here.
  const bool enrols = user.uid != 0 && user.uid != kNobody.uid && !holder->host->is_gateway;
  if (enrols) roll->enrol(user.uid);
  AHEAD_TRY(assign(started.client, Client::start(config)));
  if (enrols) AHEAD_TRY(roll->await_enrolment(user.uid));
  return started;
}

// A user's own client hears of it too, but perhaps later, and not if it has been replaced.
void SharedHost::set_barred(uint32_t uid, bool is_barred) {
  const auto note = [&](const User& user) {
    if (!user.revocation || user.tls->self().user.uid != uid) return;
    (is_barred ? OwnRevocation::note_revoked : OwnRevocation::note_accepted)(user.tls->context());
  };
  const std::shared_lock lock(mutex_);
  for (const auto& [local_uid, user] : users_) note(user);
  std::ranges::for_each(replaced_, note);
}

void SharedHost::follow_renewal() {
  const Time changed =
      std::max(changed_at(config_.credentials + "/" + Credentials::kCertificateFile),
               changed_at(config_.credentials + "/" + Credentials::kKeyFile));
  if (changed == credentials_changed_) return;
  const std::lock_guard lock(mutex_);
  if (credentials_changed_.exchange(changed) == changed) return;
  const Credentials host = credentials_ = newest_of(credentials_, config_.credentials);
  const auto holder = host.holder();
  if (!holder) return;
  for (auto& [uid, user] : users_) {
    const uint32_t acts_as = holder->host->may_act_as(uid) ? uid : kNobody.uid;
    if (!user.tls || user.tls->self().user.uid == acts_as) continue;
    // The client stops for good once it is welcomed as somebody else.
    const auto proxy = issue_proxy(host, {acts_as, kNobody.gid});
    if (!proxy || !user.tls->replace_proxy(*proxy)) continue;
    log_warning("under the new credentials uid ", uid, " is ", acts_as,
                " on the share, so its open files and jobs fail");
    replaced_.push_back(std::exchange(user, {}));
    replacements_[uid]++;
  }
}

// For users who only go on with what they have open.
void SharedHost::keep_following_renewals() {
  credentials_changed_ = -1;  // a file can change twice within a tick of its clock
  follow_renewal();
  after(io_.get_executor(), kBetweenRenewals, [this] { keep_following_renewals(); });
}

SharedHost::SharedHost(const ClientConfig& config, const Credentials& credentials)
    : config_(config), credentials_(credentials) {}

Result<std::unique_ptr<SharedHost>> SharedHost::start(const ClientConfig& config,
                                                      const Credentials& credentials) {
  if (::geteuid() != 0) return Error{EPERM, "these are a shared host's credentials: run as root"};
  ::umask(022);  // users read their caches' segments, and a folder above decides who may
  std::unique_ptr<SharedHost> host(new SharedHost(config, credentials));
  AHEAD_TRY(host->open_folder());
  if (config.office_cache.empty()) AHEAD_TRY(host->start_office_cache());
  host->thread_ = std::thread([&io = host->io_] {
    pthread_setname_np(pthread_self(), "ahead-host");
    const auto keep_running = asio::make_work_guard(io);
    io.run();
  });
  auto roots = start_client(host->config_, credentials, {}, folder_of(config, 0),
                            host->revoked_users_, host->roll_);
  AHEAD_TRY(roots);
  host->roots_revocation_ = std::move(roots->revocation);
  host->roots_client_ = std::move(roots->client);
  host->users_[0].tls = roots->tls;
  return host;
}

void SharedHost::stop() {
  io_.stop();
  if (thread_.joinable()) thread_.join();
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
}

SharedHost::~SharedHost() {
  stop();
  if (const Status saved = cache_ ? cache_->save(true) : Status(); !saved)
    log_warning("cannot save the host's cache: ", saved.error().message);
}

Status SharedHost::open_folder() {
  AHEAD_TRY(assign(folder_, open_private_folder(config_.folder)));
  if (::flock(folder_.get(), LOCK_EX | LOCK_NB) < 0)
    return Error{EBUSY, "another client is using " + config_.folder};
  AHEAD_TRY(make_passable_folder(config_.folder));
  std::error_code error;
  std::filesystem::remove_all(config_.folder + kReplacements, error);
  if (error) return system_error(config_.folder + kReplacements, error);
  AHEAD_TRY(make_passable_folder(config_.folder + kReplacements));
  return make_passable_folder(config_.folder + "/users");
}

// On a socket that only root can reach, since whoever reaches an office cache can slow it down.
Status SharedHost::start_office_cache() {
  AHEAD_TRY(assign(cache_, Cache::open(config_.folder + "/cache", config_.cache_bytes)));
  cache_->restore("office");
  office_.emplace(io_, *cache_);
  config_.office_cache = address_in(folder_, kOfficeSocketName);
  AHEAD_TRY(listen_at(office_acceptor_, config_.office_cache, 0600));
  accept_each(office_acceptor_, [this](Socket socket) { office_->serve(std::move(socket)); });
  return {};
}

Status SharedHost::serve(MountState& own, const std::string& path) {
  const std::lock_guard lock(mutex_);
  mount_path_ = path;
  own.host = this;
  own.revocation = roots_revocation_.get();
  arrived_ = {&own};
  asio::post(io_, [this] { keep_following_renewals(); });
  if (MountTraits::is_exported)
    return {};  // a job could name any inode: see HostPolicy::is_gateway
  revoked_users_->begin(own);
  roll_->begin(*roots_client_, config_.folder,
               {.set_barred = std::bind_front(&SharedHost::set_barred, this),
                .end_holders = [this, &own] { revoked_users_->sweep_now(own); }});
  AHEAD_TRY(listen_at(job_acceptor_, address_in(folder_, kSocketName), 0666));
  asio::post(io_, [this] { accept_jobs(); });
  // A user's client tells a promoted site what it lacks, and that user may not be back for days.
  const auto uids = list_folder(config_.folder + "/users");
  for (const std::string& name : uids ? *uids : std::vector<std::string>()) {
    const auto uid = static_cast<uid_t>(std::strtoul(name.c_str(), nullptr, 10));
    if (!may_know_of_losses(folder_of(config_, uid))) continue;
    const auto noted = read_file(folder_of(config_, uid) + kFirstCaller);
    const LocalUser user =
        (noted ? decode<LocalUser>(*noted) : std::nullopt).value_or(LocalUser{uid});
    if (user.uid == uid) asio::post(io_, [this, user] { std::ignore = try_find(user); });
  }
  return {};
}

std::vector<MountState*> SharedHost::users() const {
  const std::shared_lock lock(mutex_);
  return arrived_;
}

Result<MountState*> SharedHost::find(const fuse_ctx& caller, uint64_t handle) {
  if (handle == 0) follow_renewal();
  {
    const std::shared_lock lock(mutex_);
    if (handle != 0) return arrived_.at(handle >> kHandleUserShift);
    if (caller.uid == 0) {
      const auto is_its_own = [&](MountState* one) { return one->self_access.is(caller.pid); };
      const auto own = std::ranges::find_if(arrived_, is_its_own);
      if (own != arrived_.end()) return *own;
      if (!replacements_.contains(0)) return arrived_.front();
    }
    const auto user = users_.find(caller.uid);
    if (user != users_.end() && user->second.mount) return user->second.mount.get();
  }
  const LocalUser local = LocalUser::of_thread(caller.uid, caller.gid, caller.pid);
  for (;; std::this_thread::sleep_for(kPause)) {
    const Result<MountState*> found = try_find(local);
    if (!found || *found) return found;
    if (pending_signals(caller.pid) & uint64_t{1} << (SIGKILL - 1)) return Error{EINTR};
  }
}

Result<MountState*> SharedHost::try_find(const LocalUser& caller) {
  const uid_t uid = caller.uid;
  follow_renewal();
  const std::lock_guard lock(mutex_);
  if (arrived_.empty()) return nullptr;  // the gate is served before the share is mounted
  if (uid == 0 && !replacements_.contains(0)) return arrived_.front();
  User& user = users_[uid];
  if (user.mount) return user.mount.get();
  if (is_stopped_) return Error{EIO, "the client daemon is stopping"};
  try {
    return try_to_start(user, caller);
  } catch (const std::system_error& failure) {  // one of the user's threads could not be started
    log_warning("cannot start a client for uid ", uid, ": ", failure.what());
    user = {};
    user.next_try = Clock::now() + 2s;
    return user.error = Error{EAGAIN, failure.what()};
  }
}

Result<MountState*> SharedHost::try_to_start(User& user, const LocalUser& caller) {
  const uid_t uid = caller.uid;
  if (!user.starting.valid()) {
    if (Clock::now() < user.next_try) return user.error;
    // Both the name service and the servers can take minutes, and must hold up nobody else. The
    // daemon does not wait for this thread when it stops, so it is given copies.
    const size_t earlier = replacements_.contains(uid) ? replacements_[uid] : 0;
    const std::string folder = earlier == 0
                                   ? folder_of(config_, uid)
                                   : concat(config_.folder, kReplacements, "/", uid, "-", earlier);
    std::packaged_task<Result<Started>()> start([config = config_, credentials = credentials_,
                                                 caller, folder, earlier, roll = roll_,
                                                 revoked_users = std::weak_ptr(revoked_users_)] {
      Result<Started> started =
          start_client(config, credentials, caller, folder, revoked_users, roll);
      if (started && earlier == 0)
        started->replay = std::make_unique<SpoolReplay>(*started->client, folder);
      return started;
    });
    user.starting = start.get_future();
    std::thread(std::move(start)).detach();
  }
  if (user.starting.wait_for(0s) != std::future_status::ready) return nullptr;
  Result<Started> started = user.starting.get();
  if (!started) {
    log_warning("cannot start a client for uid ", uid, ": ", started.error().message);
    user.next_try = Clock::now() + 2s;
    return user.error =
               Error{started.error().code == EACCES ? EACCES : EIO, started.error().message};
  }
  static_cast<Started&>(user) = std::move(*started);
  user.mount = std::make_unique<MountState>(*user.client, arrived_.front(),
                                            arrived_.size() << kHandleUserShift);
  user.mount->session = arrived_.front()->session;
  user.mount->host = this;
  user.mount->local_uid = uid;
  if (uid != 0 && user.client->user().uid != uid) has_squashed_users_ = true;
  user.mount->revocation = user.revocation.get();
  user.mount->page_keeper.share_device_with(arrived_.front()->page_keeper);
  user.mount->handles.spool().begin(folder_of(config_, uid), user.client->user().uid);
  user.mount->self_access.begin(mount_path_, arrived_.front()->self_access.device());
  user.client->held_locks().begin(user.mount->self_access.device(), replacements_.contains(uid));
  return arrived_.emplace_back(user.mount.get());
}

void SharedHost::accept_jobs() {
  accept_each(job_acceptor_, [this](Socket accepted) {
    const auto socket = std::make_shared<Fd>(accepted.release());
    ucred peer{};
    socklen_t size = sizeof peer;
    if (::getsockopt(socket->get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return;
    const Result<LocalUser> user = LocalUser::of_peer(socket->get());
    if (!user || waiting_jobs_[peer.uid] == kMaxJobsOfUser) return;
    waiting_jobs_[peer.uid]++;
    place_job(socket, *user, peer.pid);
  });
}

void SharedHost::place_job(const std::shared_ptr<Fd>& socket, const LocalUser& peer, pid_t pid) {
  const Result<MountState*> user = try_find(peer);
  if (!user) {
    const auto refusing = std::make_shared<PlainSocket>(
        Socket(io_, asio::local::stream_protocol(), socket->release()));
    refusing->send(encode(ToJob(JobRefused{user.error().message})));
    after(io_.get_executor(), 1s, [this, refusing, peer] {
      refusing->close();
      waiting_jobs_[peer.uid]--;
    });
  } else if (*user) {
    (*user)->share.client().serve_job(std::move(*socket), pid);
    waiting_jobs_[peer.uid]--;
  } else {
    after(io_.get_executor(), kPause, [this, socket, peer, pid] { place_job(socket, peer, pid); });
  }
}

}  // namespace ahead::client::mount
