#include "node/uploads/senders.hpp"

#include "core/api/parts.hpp"
#include "core/validation.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kTimeout{6}, kAskInterval{0.2};

void mark(std::vector<bool>& heard, const pb::RowRanges& rows) {
  for (Index marked_to = 0; const pb::RowRanges::Range& range : rows.ranges()) {
    const Index end = std::min<Index>(range.end(), std::ssize(heard));
    for (Index row = std::max<Index>(range.first(), marked_to); row < end; ++row) heard[row] = true;
    marked_to = std::max(marked_to, end);
  }
}

}  // namespace

Senders::Senders(Rpc& rpc, const Directory& directory)
    : rpc_(rpc),
      directory_(directory),
      service_(rpc.serve<pb::AskSenders, pb::RowRanges>(
          [this](const auto& question, Buffer) { return With{heard_since_asked(question)}; })) {}

void Senders::forget_old_roll_calls() {
  std::erase_if(roll_calls_, [](const auto& call) { return now() - call.second.asked_at > 2 * kTimeout; });
}

void Senders::hear(const std::string& job_id, const pb::RowRanges& rows) {
  forget_old_roll_calls();
  for (auto& [number, call] : roll_calls_) {
    if (call.job_id == job_id) mark(call.heard, rows);
  }
}

pb::RowRanges Senders::heard_since_asked(const pb::AskSenders& question) {
  validate(is_below(question.n(), kMaxOrder + 1), "a roll call is of a matrix's rows");
  forget_old_roll_calls();
  const auto [call, is_new] = roll_calls_.try_emplace(question.roll_call());
  if (is_new) call->second = {question.job_id(), std::vector<bool>(question.n()), now()};
  const std::vector<bool>& heard = call->second.heard;
  pb::RowRanges rows;
  for (Index row = 0; row < std::ssize(heard); ++row) {
    if (!heard[row]) continue;
    if (row == 0 || !heard[row - 1]) rows.add_ranges()->set_first(row);
    rows.mutable_ranges()->rbegin()->set_end(row + 1);
  }
  return rows;
}

std::vector<Index> Senders::rows_without_sender(const std::string& job_id, Index n) {
  pb::AskSenders question;
  question.set_job_id(job_id);
  question.set_n(n);
  question.set_roll_call(this_runtime().random());
  const std::vector<Member> workers = directory_.workers();
  std::vector<bool> heard(n);
  const auto keep_asking = [&](Index i) {
    for (;; sleep_for(kAskInterval)) {
      const auto reply = rpc_.call<pb::RowRanges>(workers[i].address, question, kTimeout);
      if (reply) mark(heard, reply->message);
    }
  };
  const auto await_all_rows = [&, deadline = now() + kTimeout] {
    while (now() < deadline && std::find(heard.begin(), heard.end(), false) != heard.end())
      sleep_for(kAskInterval / 4);
  };
  race({[&] { for_each_index(std::ssize(workers), std::ssize(workers), keep_asking).value(); },
        await_all_rows})
      .value();
  std::vector<Index> rows;
  for (Index row = 0; row < n; ++row) {
    if (!heard[row]) rows.push_back(row);
  }
  return rows;
}

}  // namespace farsolve::node
