#include "tools/control/promotion.h"

#include <iostream>
#include <ranges>

#include "base/durable.h"
#include "base/log.h"
#include "tools/control/survey.h"
#include "wire/net/address.h"
#include "wire/trust/register.h"

namespace ahead::tools {
namespace {

using namespace std::chrono_literals;
using namespace server::cluster;

constexpr auto kAnswerWithin = 2000ms, kPause = 50ms;
// How long it waits for what would be better, and that it can do without: a server of the standby
// that is silent or behind, or the last cut of a site that the operator has given up.
constexpr auto kForStragglers = 5s;

// Calls `attempt` until it succeeds, and otherwise gives its last error.
Status retry_for(Clock::duration patience, const std::function<Status()>& attempt) {
  for (const auto end = Clock::now() + patience;; std::this_thread::sleep_for(kPause)) {
    if (Status done = attempt(); done || Clock::now() > end) return done;
  }
}

void forget_silent(SiteSurvey& site) {
  std::erase_if(site.servers, [](const SiteSurvey::Server& server) { return !server.status; });
}

// With `by_all`, each server of the volume's group must hold it, and otherwise one.
Status check_is_held(const SiteSurvey& standby, const SiteCut& cut, bool by_all) {
  for (const PlacedVolume& volume : cut.volumes) {
    size_t holders = 0, servers = 0;
    for (const SiteSurvey::Server& server : standby.servers) {
      if (!server.status || server.status->group != volume.group) continue;
      const auto mirror = std::ranges::find(server.status->mirrors, volume.id, &MirrorStatus::id);
      holders += mirror != server.status->mirrors.end() && mirror->holds_complete_cut;
      servers++;
    }
    if (holders == 0 || (by_all && holders < servers))
      return Error{EIO, concat("no server of the standby that answers holds volume /", volume.path,
                               " at the last complete cut: see `ahead standby status`")};
  }
  return {};
}

class Promoter {
 public:
  static Result<Promoter> begin(const Arguments& arguments) {
    Promoter promoter(arguments);
    AHEAD_TRY(assign(promoter.patience_, arguments.duration("--patience")));
    AHEAD_TRY(assign(promoter.site_, serving_site(arguments.text("DIR"))));
    AHEAD_TRY(assign(promoter.main_, SiteSurvey::of(arguments, promoter.site_)));
    AHEAD_TRY(assign(promoter.standby_, SiteSurvey::of(arguments, promoter.site_ + 1)));
    return promoter;
  }

  Result<Promotion> promote();
  Status cancel();

 private:
  explicit Promoter(const Arguments& arguments) : arguments_(arguments) {}

  std::string order_file() const {
    return folder_of_site(arguments_.text("DIR"), site_ + 1) + "/promotion";
  }
  Result<PromoteStandby> decide();
  Result<SiteCut> muster_standby();
  // Returns whether the standby now has all that was ever saved.
  Result<bool> close_main_site(const SiteCut& cut);
  Status hand_over_last_cut(Clock::duration patience);
  Result<SiteCut> freeze_standby();
  Result<PromoteStandby> draw_up_order(const SiteCut& cut, bool is_whole) const;
  Status deliver(PromoteStandby order);
  void undo();

  const Arguments& arguments_;
  std::chrono::nanoseconds patience_{};
  SiteNumber site_ = 0;
  SiteSurvey main_, standby_;
};

Result<Promotion> Promoter::promote() {
  if (standby_.servers.empty() && site_ == 0) return Error{ENOENT, "the share has no standby"};
  if (standby_.servers.empty()) return await_promoted_site(arguments_);
  const auto saved = read_file(order_file());
  if (!saved && saved.error().code != ENOENT) return saved.error();
  std::optional<PromoteStandby> order = saved ? decode<PromoteStandby>(*saved) : std::nullopt;
  if (saved && !order) return Error{EIO, order_file() + " is damaged"};
  if (!order) {
    AHEAD_TRY(assign(order.emplace(), decide()));
    AHEAD_TRY(replace_file(order_file(), encode(*order)));
  }
  // The new site goes on telling those that do not answer now.
  for (const SiteSurvey::Server& server : main_.servers)
    main_.caller->ask(control_address_of(server.address), HaltSite{order->promotion.writ});
  if (const Status delivered = deliver(*order); !delivered)
    return Error{EAGAIN,
                 "the promotion is not finished; run this again: " + delivered.error().message};
  AHEAD_TRY(set_serving_site(arguments_.text("DIR"), site_ + 1));
  return await_promoted_site(arguments_);
}

Result<PromoteStandby> Promoter::decide() {
  const auto known = muster_standby();
  AHEAD_TRY(known);
  const auto is_whole = close_main_site(*known);
  const auto cut = is_whole ? freeze_standby() : is_whole.error();
  auto order = cut ? draw_up_order(*cut, *is_whole) : cut.error();
  if (!order) undo();
  return order;
}

Result<SiteCut> Promoter::muster_standby() {
  std::ignore = retry_for(kForStragglers, [this] {
    standby_.ask(AskSite{}, kAnswerWithin);
    standby_.forget_replaced();
    return standby_.check_all_answer();
  });
  for (const SiteSurvey::Server& server : standby_.servers) {
    if (server.status && !server.status->is_standby)
      return Error{EEXIST, concat("server ", server.number,
                                  " has been promoted from another copy "
                                  "of the cluster's folder: go on with that one")};
  }
  const std::optional<SiteCut> cut = standby_.complete();
  if (!cut) return Error{ENOENT, "no server of the standby that answers has a complete copy yet"};
  if (cut->site != site_)
    return Error{ESTALE, "this copy of the cluster's folder is of another site"};
  for (const GroupEntry& group : cut->standby) {
    for (const std::string& server : group.servers) {
      if (!standby_.find(server))
        return Error{ESTALE, "this copy of the cluster's folder does not list " + server};
    }
  }
  const GroupId silent = standby_.silent_group(cut->standby);
  if (silent != 0 && !arguments_.has("--with-few")) {
    return Error{EHOSTDOWN, concat("most servers of the standby's group ", silent,
                                   " do not answer: start them, or give --with-few to go on "
                                   "without them for good")};
  }
  forget_silent(standby_);
  return *cut;
}

Result<bool> Promoter::close_main_site(const SiteCut& cut) {
  for (const GroupEntry& group : cut.main) {
    for (const std::string& server : group.servers) {
      if (!main_.find(server)) main_.servers.push_back({0, server});
    }
  }
  if (arguments_.has("--old-site-is-off")) {
    main_.ask(AskSite{}, kAnswerWithin / 2);
    forget_silent(main_);
    main_.ask(CloseSite{true}, kAnswerWithin);
    return main_.silent_group(cut.main) == 0 && hand_over_last_cut(kForStragglers);
  }
  // Most of each group would not do. A server that stays open can become a sequencer, and the
  // closed ones then help it to save users' changes after the last cut.
  const auto ask_each = [this](const auto& request) -> Status {
    const Status answered = retry_for(kForStragglers, [&] {
      main_.ask(request, kAnswerWithin);
      return main_.check_all_answer();
    });
    if (answered) return {};
    return Error{EHOSTDOWN,
                 concat("the main site cannot be stopped (", answered.error().message,
                        "). Start each server that does not answer. Or make sure that no user can "
                        "reach those, and then give --old-site-is-off")};
  };
  AHEAD_TRY(ask_each(AskSite{}));
  AHEAD_TRY(ask_each(CloseSite{true}));
  AHEAD_TRY(hand_over_last_cut(patience_));
  return true;
}

Status Promoter::hand_over_last_cut(Clock::duration patience) {
  std::optional<SiteCut> last;
  const Status done = retry_for(patience, [&]() -> Status {
    for (const SiteSurvey::Server& server : main_.servers) {
      if (last || !server.status || server.status->group != kFirstGroup) continue;
      auto cut =
          main_.caller->ask(control_address_of(server.address), AskCut{}).wait(kAnswerWithin);
      AHEAD_TRY(cut);
      last = std::move(*cut);
    }
    // An earlier try may have left it frozen.
    standby_.ask(FreezeStandby{false}, kAnswerWithin);
    const std::optional<SiteCut> complete = standby_.complete();
    if (last && complete && complete->reach() >= last->reach()) return {};
    return Error{ETIMEDOUT, "the standby has not caught up: see `ahead standby status`"};
  });
  if (done) return {};
  return Error{done.error().code,
               concat("the main site cannot hand over all that it has (", done.error().message,
                      "), and serves again. To give that up, stop it and give --old-site-is-off")};
}

Result<SiteCut> Promoter::freeze_standby() {
  const auto freeze = [this](const std::optional<SiteCut>& cut) {
    standby_.ask(FreezeStandby{true, cut}, kAnswerWithin);
    return standby_.check_all_answer();
  };
  AHEAD_TRY(retry_for(kForStragglers, [&] { return freeze(std::nullopt); }));
  const std::optional<SiteCut> cut = standby_.complete();
  if (!cut) return Error{EIO, "the standby has lost its cut"};
  // One that is behind gets the rest from its peers. Otherwise it will have to copy their stores.
  std::ignore = retry_for(kForStragglers, [&] {
    return freeze(cut) ? check_is_held(standby_, *cut, true) : Error{EAGAIN};
  });
  AHEAD_TRY(standby_.check_all_answer());
  AHEAD_TRY(check_is_held(standby_, *cut, false));
  return *cut;
}

Result<PromoteStandby> Promoter::draw_up_order(const SiteCut& cut, bool is_whole) const {
  const auto authority = Authority::load(authority_of(arguments_));
  AHEAD_TRY(authority);
  PromoteStandby order;
  AHEAD_TRY(assign(order, draft_order(*authority, cut, is_whole)));
  // Somebody may have been revoked since the cut.
  AHEAD_TRY(assign(order.revocations, revocations_noted_in(authority_of(arguments_))));
  auto retired = Survey::groups_in(arguments_.text("DIR"));
  AHEAD_TRY(retired);
  std::set<ServerId> numbers;
  for (const auto& [group, its] : *retired) numbers.insert(its.begin(), its.end());
  for (const GroupEntry& group : cut.main) {
    std::ranges::copy(group.servers, std::back_inserter(order.promotion.former_servers));
    numbers.insert(group.numbers.begin(), group.numbers.end());
  }
  for (const GroupEntry& group : cut.standby) {
    if (std::ranges::none_of(group.servers, std::bind_front(&SiteSurvey::answers, &standby_)))
      return Error{EHOSTDOWN, concat("no server of the standby's group ", group.id, " answers")};
    for (size_t i = 0; i < group.servers.size(); i++) {
      const std::string follower = name_of_follower(group.numbers[i]);
      const auto generation = read_generation(authority_of(arguments_), follower);
      AHEAD_TRY(generation);
      order.revocations.push_back(
          {.name = follower, .generation = generation_after(*generation, 0)});
      if (standby_.answers(group.servers[i])) continue;
      order.left_out.push_back(group.numbers[i]);
      numbers.insert(group.numbers[i]);
    }
  }
  const auto listed = addresses_in(folder_of_site(arguments_.text("DIR"), site_ + 1));
  AHEAD_TRY(listed);
  for (const auto& [number, address] : *listed) {
    if (!has_server(cut.standby, number)) numbers.insert(number);
  }
  numbers.erase(0);
  for (const ServerId number : numbers) order.revocations.push_back({.serial = number});
  return order;
}

Status Promoter::deliver(PromoteStandby order) {
  const auto authority = Authority::load(authority_of(arguments_));
  AHEAD_TRY(authority);
  const std::string folder = folder_of_site(arguments_.text("DIR"), site_ + 1);
  for (const ServerId number : order.left_out) {
    std::cerr << "Server " << number
              << " has not answered, and is no part of the new site. Replace it "
              << "with `ahead cluster add`.\n";
  }
  // So is one that has been replaced, or that was added after the cut.
  const auto listed = addresses_in(folder);
  AHEAD_TRY(listed);
  for (const ServerId number : *listed | std::views::keys) {
    if (has_server(order.cut.standby, number) && std::ranges::count(order.left_out, number) == 0)
      continue;
    std::erase_if(standby_.servers, [&](const auto& server) { return server.number == number; });
    AHEAD_TRY(remove_tree(concat(folder, "/addresses/", number)));
  }
  // The first round gives each its order, and the later ones see that it has been carried out.
  return retry_for(patience_, [&]() -> Status {
    std::vector<Pending<PromoteStandby>> asked;
    for (const SiteSurvey::Server& server : standby_.servers) {
      const auto credentials =
          authority->issue_server(server.number, {Address::parse(server.address)->host});
      AHEAD_TRY(credentials);
      order.certificate = credentials->certificate;
      order.key = credentials->key;
      asked.push_back(standby_.caller->ask(control_address_of(server.address), order));
    }
    bool have_all_begun = true;
    for (size_t i = 0; i < asked.size(); i++) {
      const auto& status = standby_.servers[i].status = asked[i].wait(kAnswerWithin);
      have_all_begun &= status && !status->is_standby;
    }
    AHEAD_TRY(standby_.check_all_answer());
    return have_all_begun ? Status() : Error{EAGAIN, "its servers are still applying the cut"};
  });
}

void Promoter::undo() {
  standby_.ask(FreezeStandby{false}, kAnswerWithin);
  main_.ask(CloseSite{false}, kAnswerWithin);
}

Status Promoter::cancel() {
  if (standby_.servers.empty()) return Error{ENOENT, "the share has no standby"};
  standby_.ask(AskSite{}, kAnswerWithin);
  const auto is_promoted = [](const auto& server) {
    return server.status && !server.status->is_standby;
  };
  if (::access(order_file().c_str(), F_OK) == 0 ||
      std::ranges::any_of(standby_.servers, is_promoted))
    return Error{EALREADY, "it is too late for that: finish the promotion"};
  undo();
  AHEAD_TRY(main_.check_all_answer());
  return standby_.check_all_answer();
}

}  // namespace

Result<Promotion> promote_standby(const Arguments& arguments) {
  auto promoter = Promoter::begin(arguments);
  AHEAD_TRY(promoter);
  return promoter->promote();
}

Result<Promotion> await_promoted_site(const Arguments& arguments) {
  const auto patience = arguments.duration("--patience");
  AHEAD_TRY(patience);
  std::optional<Promotion> promotion;
  const Status served = retry_for(*patience, [&]() -> Status {
    auto survey = VolumeSurvey::take(arguments, false);
    AHEAD_TRY(survey);
    if (survey->table.site() == 0) return Error{EAGAIN, "its groups are still being founded"};
    promotion = survey->table.sites->promotion;
    std::erase_if(survey->rows, [&](const VolumeSurvey::Row& row) {
      return std::ranges::count(promotion->emptied, row.entry.id) > 0;
    });
    return survey->check_served();
  });
  if (served) return *promotion;
  return Error{served.error().code, "the standby is promoted, but does not serve everything yet: " +
                                        served.error().message};
}

Status cancel_promotion(const Arguments& arguments) {
  auto promoter = Promoter::begin(arguments);
  AHEAD_TRY(promoter);
  return promoter->cancel();
}

}  // namespace ahead::tools
