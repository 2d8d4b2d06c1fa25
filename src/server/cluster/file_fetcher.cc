#include "server/cluster/file_fetcher.h"

#include <deque>
#include <thread>

#include "server/cluster/direct_writer.h"
#include "server/cluster/shelf.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSlicesInFlight = 8;
constexpr size_t kMostGapsInSlice = 8;  // with more, the lender had better send all of it
// A helper that has failed, or lacks most of what it was asked for, is left alone for so long.
constexpr auto kHelpersRest = 5s;
// Its disk may hang while it still answers reports, and the lender must not end its loan meanwhile.
constexpr auto kPatienceWithHelper = 5s;

}  // namespace

std::vector<PackRange> gaps_in(PackRange range, std::span<const PackedChunk> chunks) {
  std::vector<PackRange> gaps;
  for (const PackedChunk& chunk : chunks) {
    const size_t least = &chunk == chunks.data() ? 1 : kLeastPackedChunkBytes;
    if (chunk.place.offset - range.from >= least) gaps.push_back({range.from, chunk.place.offset});
    range.from = chunk.end();
  }
  if (range.size() > 0) gaps.push_back(range);
  return gaps;
}

class FileFetcher::Worker {
 public:
  // Without a helper it asks the lender for everything.
  Worker(FileFetcher& all, const Loan::Helper* helper) : all_(all), helper_(helper) {}

  void run() {
    const Status done = fetch_all();
    if (done) return;
    const std::lock_guard lock(all_.mutex_);
    if (all_.status_) all_.status_ = done;
    all_.stop_.request_stop();
  }

 private:
  struct Part {
    PackRange range;
    Pending<ReadSnapshot> bytes;
  };
  // It cuts no chunk of `chunks` in two, but may cut one that has no row yet, or had none.
  struct Slice {
    std::shared_ptr<File> file;
    PackRange range;
    std::span<const PackedChunk> chunks;
    std::optional<Pending<GetChunks>> from_helper;
    std::vector<Part> from_lender;
  };

  Status fetch_all() {
    for (;; slices_.pop_front()) {
      AHEAD_TRY(ask_for_more());
      if (all_.stop_.stop_requested()) return Error{ECANCELED, "the server is stopping"};
      if (slices_.empty()) return {};
      AHEAD_TRY(take(slices_.front()));
    }
  }

  // The link does not rest between files, since the next one's slices are asked for early.
  Status ask_for_more() {
    while (slices_.size() < kSlicesInFlight) {
      if (!asked_file_) {
        AHEAD_TRY(assign(asked_file_, all_.take_file()));
        if (!asked_file_) break;
        asked_until_ = asked_file_->tail.from;
        unasked_ = asked_file_->chunks;
      }
      ask_for(slices_.emplace_back(next_slice()));
    }
    return {};
  }

  Slice next_slice() {
    const uint64_t size = asked_file_->tail.file.size;
    PackRange range{asked_until_, std::min(asked_until_ + kSliceBytes, size)};
    size_t count = 0;
    while (count < unasked_.size() && unasked_[count].end() <= range.end) count++;
    if (count < unasked_.size() && unasked_[count].place.offset < range.end)
      range.end = count > 0 ? unasked_[count - 1].end() : unasked_[0].place.offset;
    Slice slice{asked_file_, range, unasked_.first(count)};
    unasked_ = unasked_.subspan(count);
    asked_until_ = range.end;
    if (asked_until_ == size) asked_file_.reset();
    return slice;
  }

  Part ask_lender(const Slice& slice, PackRange range) const {
    return {range,
            all_.loan_.lender->ask(ReadSnapshot{all_.loan_.borrower, slice.file->tail.file.path,
                                                range.from, static_cast<uint32_t>(range.size())})};
  }

  void ask_for(Slice& slice) {
    std::vector<PackRange> of_lender = gaps_in(slice.range, slice.chunks);
    if (helper_ && Clock::now() >= helper_rests_until_ && !is_helper_overdue() &&
        !slice.chunks.empty() && of_lender.size() <= kMostGapsInSlice &&
        all_.holds(helper_->is_able)) {
      GetChunks request;
      for (const PackedChunk& chunk : slice.chunks) request.hashes.push_back(chunk.hash);
      slice.from_helper = helper_->link->ask(request);
    } else if (slice.range.size() > 0) {
      of_lender = {slice.range};
    }
    for (const PackRange range : of_lender) slice.from_lender.push_back(ask_lender(slice, range));
  }

  bool is_helper_overdue() { return overdue_ && !overdue_->ready_within(0ms); }

  template <class R>
  Pending<R>& wait_for(Pending<R>& pending, const std::function<bool()>& test,
                       Clock::duration patience) {
    const auto is_worth_waiting = [&] { return all_.holds(test); };
    return await(pending, is_worth_waiting, all_.stop_.get_token(), patience);
  }

  Result<Body> helpers_answer(Pending<GetChunks>& pending) {
    if (!is_helper_overdue()) wait_for(pending, helper_->is_able, kPatienceWithHelper);
    if (pending.ready_within(0ms)) return pending.body({});
    overdue_ = std::move(pending);
    return Error{ETIMEDOUT};
  }

  Status receive(Part& part, char* into) {
    const Result<Body> body =
        wait_for(part.bytes, all_.loan_.is_worth_waiting, kLoanPatience).body({});
    AHEAD_TRY(body);
    const auto bytes = decode<std::string_view>(body->bytes());
    if (!bytes || bytes->size() != part.range.size()) return Error{EPROTO, "a malformed answer"};
    bytes->copy(into, bytes->size());
    return {};
  }

  // Whatever the helper does not give is left as zeros.
  void receive_chunks(Slice& slice, std::span<char> room) {
    const Result<Body> body = helpers_answer(*slice.from_helper);
    const auto given = body ? decode<std::vector<std::string_view>>(body->bytes()) : std::nullopt;
    char* end = room.data();
    for (size_t i = 0; given && i < std::min(given->size(), slice.chunks.size()); i++) {
      const Place& place = slice.chunks[i].place;
      if ((*given)[i].size() != place.size) continue;
      char* const begin = &room[place.offset - slice.range.from];
      std::fill(end, begin, '\0');
      end = begin + (*given)[i].copy(begin, place.size);
    }
    std::fill(end, room.data() + room.size(), '\0');
  }

  Status check_and_mend(Slice& slice, std::span<char> room) {
    const auto within = [&](std::span<char> whole, const PackedChunk& chunk) {
      return whole.subspan(chunk.place.offset - slice.range.from, chunk.place.size);
    };
    const auto is_sound = [&](const PackedChunk& chunk) {
      const std::span<char> bytes = within(room, chunk);
      return chunk.place.holds(chunk.hash, {bytes.data(), bytes.size()});
    };
    std::vector<PackedChunk> unsound;
    std::ranges::remove_copy_if(slice.chunks, std::back_inserter(unsound), is_sound);
    if (!unsound.empty() && slice.from_helper) {
      if (unsound.size() > slice.chunks.size() / 2)
        helper_rests_until_ = Clock::now() + kHelpersRest;
      std::string lenders(room.size(), '\0');
      Part whole = ask_lender(slice, slice.range);
      AHEAD_TRY(receive(whole, lenders.data()));
      for (const PackedChunk& chunk : unsound)
        std::ranges::copy(within(lenders, chunk), within(room, chunk).begin());
      std::erase_if(unsound, is_sound);
    }
    for (const PackedChunk& chunk : unsound) {
      if (all_.stop_.stop_requested()) return Error{ECANCELED, "the server is stopping"};
      if (const auto bytes = all_.look_elsewhere(chunk, *slice.file))
        std::ranges::copy(*bytes, within(room, chunk).begin());
    }
    return {};
  }

  Status take(Slice& slice) {
    const auto& [file, from] = slice.file->tail;
    if (slice.range.from == from) AHEAD_TRY(writer_.open(all_.folder_ + "/" + file.path, from));
    const std::span<char> room = writer_.room(slice.range.size());
    if (slice.from_helper) receive_chunks(slice, room);
    for (Part& part : slice.from_lender)
      AHEAD_TRY(receive(part, &room[part.range.from - slice.range.from]));
    AHEAD_TRY(check_and_mend(slice, room));
    AHEAD_TRY(all_.account_for(room.size()));
    AHEAD_TRY(writer_.append(room.size()));
    if (slice.range.end < file.size) return {};
    AHEAD_TRY(writer_.close());
    return all_.finish(*slice.file);
  }

  FileFetcher& all_;
  const Loan::Helper* const helper_;
  Clock::time_point helper_rests_until_;
  std::optional<Pending<GetChunks>> overdue_;  // the helper is asked for no more until it answers
  std::shared_ptr<File> asked_file_;           // of which some slices are yet to be asked for
  uint64_t asked_until_ = 0;
  std::span<const PackedChunk> unasked_;
  std::deque<Slice> slices_;
  DirectWriter writer_{kSliceBytes};
};

FileFetcher::FileFetcher(const Loan& loan, std::string folder, uint64_t all_bytes,
                         uint64_t lacking_bytes, std::stop_token stop)
    : loan_(loan),
      folder_(std::move(folder)),
      all_bytes_(all_bytes),
      on_stop_(std::move(stop), [this] { stop_.request_stop(); }),
      lacking_bytes_(lacking_bytes) {}

Status FileFetcher::fetch(std::vector<Tail> tails) {
  index_ = nullptr;
  doubted_ = nullptr;
  return run(std::move(tails), {});
}

Status FileFetcher::fetch_and_check(std::vector<Tail> packs, PackIndex& index, HashSet& doubted) {
  index_ = &index;
  doubted_ = &doubted;
  return run(std::move(packs), loan_.helpers);
}

Status FileFetcher::run(std::vector<Tail> tails, std::span<const Loan::Helper> helpers) {
  tails_ = std::move(tails);
  taken_ = 0;
  std::vector<std::jthread> threads;
  for (const Loan::Helper& helper : helpers) {
    threads.emplace_back([this, &helper] {
      pthread_setname_np(pthread_self(), "filler");
      Worker(*this, &helper).run();
    });
  }
  Worker(*this, nullptr).run();
  threads.clear();
  return status_;
}

Result<std::shared_ptr<FileFetcher::File>> FileFetcher::take_file() {
  const std::lock_guard lock(mutex_);
  if (taken_ == tails_.size()) return std::shared_ptr<File>();
  auto file = std::make_shared<File>(File{tails_[taken_++]});
  if (!index_) return file;
  const auto chunks = index_->take(*pack_named(file->tail.file.path));
  AHEAD_TRY(chunks);
  uint64_t end = 0;
  for (const PackedChunk& chunk : *chunks) {
    // The lender's pack may have been cut short.
    if (chunk.place.offset >= end && chunk.place.size <= kSliceBytes &&
        chunk.end() <= file->tail.file.size) {
      end = file->chunks.emplace_back(chunk).end();
    } else {
      file->has_doubts = true;
      doubted_->insert(chunk.hash);
    }
  }
  return file;
}

Status FileFetcher::account_for(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  AHEAD_TRY(loan_.make_room(lacking_bytes_));
  lacking_bytes_ -= bytes;
  loan_.on_progress(all_bytes_ - lacking_bytes_, all_bytes_);
  return {};
}

Status FileFetcher::finish(const File& file) {
  const std::lock_guard lock(mutex_);
  // A lost pack may be full of dead chunks, but a disk that has lost so many is no source.
  if (doubted_ && doubted_->size() > 256 * kMostDamagedChunks) return kDamagedCopy;
  if (!index_ || !loan_.shelf) return {};
  const PackId id = *pack_named(file.tail.file.path);
  // A pack is shelved from its beginning or not at all.
  if (file.has_doubts || loan_.shelf->bytes_of(id) != file.tail.from) return {};
  return loan_.shelf->put(id, file.tail.file.size, folder_);
}

std::optional<std::string> FileFetcher::look_elsewhere(const PackedChunk& chunk, File& file) {
  const std::lock_guard lock(mutex_);
  std::optional<std::string> bytes = loan_.find_chunk(chunk.hash);
  if (bytes) bytes->resize(without_trailing_zeros(*bytes).size());
  if (bytes && chunk.place.holds(chunk.hash, *bytes)) return bytes;
  file.has_doubts = true;
  doubted_->insert(chunk.hash);
  return std::nullopt;
}

bool FileFetcher::holds(const std::function<bool()>& test) {
  const std::lock_guard lock(mutex_);
  return test();
}

}  // namespace ahead::server::cluster
