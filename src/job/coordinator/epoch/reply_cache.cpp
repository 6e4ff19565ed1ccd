#include "job/coordinator/epoch/reply_cache.hpp"

#include <ranges>

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "job/coordinator/epoch/saved_batches.hpp"

namespace farsolve::job {
namespace {

using numeric::Complex;
using numeric::Matrix;
using numeric::View;

// The whole dense search for one right-hand side at n = 250,000.
constexpr Bytes kMostBytes = 96 * kMiB;
constexpr std::string_view kOrdering = "ordering";

Bytes size_of(std::span<const Buffer> parts) {
  Bytes size = 0;
  for (const Buffer& part : parts) size += part.size();
  return size;
}

}  // namespace

Seconds ReplyCache::Stage::unsaved_work() const {
  Seconds work{};
  for (const auto& [question, entry] : entries) work += entry.is_saved ? Seconds() : entry.work;
  return work;
}

Bytes ReplyCache::Stage::size() const {
  Bytes size = 0;
  for (const auto& [question, entry] : entries) size += size_of(entry.reply);
  return size;
}

void ReplyCache::begin_epoch(const Services& services, const pb::Job& job, Seconds unnoticed) {
  services_ = &services, job_id_ = job.id();
  is_under_way_ = false, save_earlier_ = {};
  const Seconds interrupted = std::max<Seconds>(std::exchange(since_last_reply_, {}) - unnoticed, {});
  if (std::exchange(subject_, subject_of_saved_work(job)) == subject_of_saved_work(job)) {
    const Seconds unkept = std::exchange(stage_->unkept, {});
    if (!is_ordering()) lost_work_ += interrupted + unkept;
    return;
  }
  stage_ = std::make_shared<Stage>();
  for (const pb::SavedReplies& saved : job.progress().saved_replies()) {
    if (saved.questions_size() > 1) stage_->name = saved.questions(0), stage_->saved.push_back(saved);
  }
  lost_work_ = Seconds(job.progress().unsaved_replies_s());
}

std::uint64_t ReplyCache::name_of(std::string_view stage) const {
  return checksum(sha256(subject_ + std::string(stage)));
}

bool ReplyCache::is_ordering() const { return stage_->name == name_of(kOrdering); }

void ReplyCache::begin_ordering() { begin_stage(name_of(kOrdering)); }

void ReplyCache::begin_batch(Index first_rhs, std::function<Status()> save_earlier) {
  save_earlier_ = std::move(save_earlier);
  begin_stage(name_of(fmt::format("{} {}", history_, first_rhs)));
}

void ReplyCache::begin_stage(std::uint64_t name) {
  if (name != stage_->name) {
    const auto ended = std::exchange(stage_, std::make_shared<Stage>(Stage{.name = name}));
    for (const pb::SavedReplies& saved : std::exchange(superseded_, ended->saved)) {
      if (saved.questions(0) == name) continue;  // the same blocks may be put again
      for (Index index = saved.blob().first_index(); const Digest& digest : saved.blob().digests())
        services_->store.erase({saved.blob().bucket(), index++, digest});
    }
  }
  stage_->asked.clear();
  is_under_way_ = true, counted_until_ = now();
}

// If a call gave other bits the second time, the later questions were others too.
void ReplyCache::end_stage() {
  is_under_way_ = false;
  const auto was_not_asked = [this](std::uint64_t question) { return !stage_->asked.contains(question); };
  for (pb::SavedReplies& saved : stage_->saved) {
    const auto unused = std::ranges::count_if(saved.questions() | std::views::drop(1), was_not_asked);
    const float lost_s = saved.work_s() * float(unused) / float(saved.questions_size() - 1);
    lost_work_ += Seconds(lost_s), saved.set_work_s(saved.work_s() - lost_s);
    if (unused > 0) probe("solve.saved_replies_were_not_asked_for");
  }
  std::erase_if(stage_->entries, [&](const auto& known) {
    const bool is_unused = was_not_asked(checksum(known.first));
    if (is_unused && !known.second.is_saved) lost_work_ += known.second.work;
    return is_unused;
  });
}

void ReplyCache::overlook(Seconds outage) {
  if (counted_until_ < now()) counted_until_ = std::min<Instant>(now(), counted_until_ + outage);
}

// A call that has taken longer than any before it is taken to be waiting.
void ReplyCache::add_to(pb::Progress& progress, bool is_at_work) {
  since_last_reply_ = is_under_way_ && is_at_work
                          ? std::min<Seconds>(now() - std::min(now(), counted_until_), longest_call_)
                          : Seconds();
  const Seconds unsaved = stage_->unsaved_work() + stage_->unkept + since_last_reply_;
  progress.mutable_saved_replies()->Assign(stage_->saved.begin(), stage_->saved.end());
  progress.set_unsaved_replies_s(is_ordering() ? 0 : unsaved.count());  // see pb::EarlyTimes
}

Seconds ReplyCache::work_kept_of_ordering() const {
  Seconds work = stage_->unsaved_work();
  for (const pb::SavedReplies& saved : stage_->saved) work += Seconds(saved.work_s());
  return is_ordering() ? work : Seconds();
}

Buffer ReplyCache::recall(std::string_view call, const Buffer& argument, const std::function<Buffer()>& ask) {
  return recall_parts(call, sha256(argument.view()), [&] { return Reply{ask()}; })[0];
}

template <numeric::Entry E>
ReplyCache::Reply ReplyCache::recall_parts(std::string_view call, View<const E> argument,
                                           const std::function<Reply()>& ask) {
  Digest digest;
  offload(Lane::step, [&] { digest = sha256(Matrix<E>::copy_of(argument).buffer().view()); });
  return recall_parts(call, digest, ask);
}

ReplyCache::Reply ReplyCache::recall_parts(std::string_view call, const Digest& argument,
                                           const std::function<Reply()>& ask) {
  const Digest question = sha256(subject_ + argument + fmt::format("{} {}", stage_->name, call));
  stage_->asked.insert(checksum(question));
  const auto has_it = [&](const pb::SavedReplies& saved) {
    return !stage_->entries.contains(question) &&
           std::ranges::count(saved.questions(), checksum(question)) > 0;
  };
  if (std::ranges::any_of(stage_->saved, has_it)) {
    const auto turn = restoring_.acquire();
    counted_until_ = Instant::max();
    if (const auto saved = std::ranges::find_if(stage_->saved, has_it); saved != stage_->saved.end())
      restore(pb::SavedReplies(*saved));
    counted_until_ = now();
  }
  if (const auto known = stage_->entries.find(question); known != stage_->entries.end()) {
    probe("solve.recalled_reply");
    counted_until_ = now();
    return known->second.reply;
  }
  const Reply reply = ask();
  keep(question, {reply, now() - std::min(now(), std::exchange(counted_until_, now()))});
  return reply;
}

// A stage that fills the memory within an interval is a quick one, and is not held up for the store.
void ReplyCache::keep(const Digest& question, const Entry& entry) {
  longest_call_ = std::max(longest_call_, entry.work);
  const Bytes size = size_of(entry.reply);
  make_room(size);
  const bool fits = stage_->size() + size <= kMostBytes;
  const Seconds unsaved = stage_->unsaved_work() + entry.work;
  const bool is_long = may_save() && (!stage_->saved.empty() || unsaved + stage_->unkept >= interval());
  if (!fits && !is_long) return void(stage_->unkept += entry.work);
  stage_->entries.emplace(question, entry);
  grown_.notify();
  if (fits && !(is_long && unsaved >= 2 * interval())) return;
  counted_until_ = Instant::max();  // waiting for the store is no work
  save();
  counted_until_ = now();
  make_room(0);
}

void ReplyCache::make_room(Bytes size) {
  if (stage_->size() + size > kMostBytes)
    std::erase_if(stage_->entries, [](const auto& known) { return known.second.is_saved; });
}

// The search only reads what it is given, so replies are shared and not copied.
template <numeric::Entry E>
void ReplyCache::assist(numeric::RemoteSystem<E>& system) {
  system.solve = [this, solve = system.solve](numeric::Op op, View<const E> b) {
    const Reply x = recall_parts<E>(op == numeric::Op::plain ? "solve" : "adjoint", b,
                                    [&] { return Reply{solve(op, b).buffer()}; });
    return Matrix<E>(x[0], b.rows, b.cols);
  };
  system.multiply = assisted<E>("multiply", system.multiply);
  if (!system.fine) return;
  system.fine->multiply = [this, multiply = system.fine->multiply](numeric::Op op, View<const E> y) {
    const Reply product = recall_parts<E>(op == numeric::Op::plain ? "fine" : "fine adjoint", y, [&] {
      const auto fresh = multiply(op, y);
      return fresh ? Reply{fresh->buffer()} : Reply();
    });
    return product[0].empty() ? std::nullopt : std::optional(Matrix<E>(product[0], y.rows, y.cols));
  };
}

template <numeric::Entry E>
numeric::Multiply<E> ReplyCache::assisted(std::string_view call, numeric::Multiply<E> multiply) {
  return [this, call = std::string(call), multiply](View<const E> x, numeric::Summation summation) {
    const bool doubled = summation == numeric::Summation::doubled;
    const Reply sums = recall_parts<E>(call + char(summation), x, [&] {
      const numeric::Products<E> products = multiply(x, summation);
      return Reply{products.signed_sum.buffer(), products.absolute_sum.buffer(), products.remainder.buffer()};
    });
    return numeric::Products<E>{
        {sums[0], x.rows, x.cols}, {sums[1], x.rows, x.cols}, {sums[2], x.rows, doubled ? x.cols : 0}};
  };
}

#define INSTANTIATE(E)                                         \
  template void ReplyCache::assist(numeric::RemoteSystem<E>&); \
  template numeric::Multiply<E> ReplyCache::assisted<E>(std::string_view, numeric::Multiply<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
