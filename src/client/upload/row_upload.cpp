// One sender's share of the rows of a matrix.

#include <thread>

#include "client/jobs.hpp"
#include "client/rows/look_ahead.hpp"
#include "client/upload/strip_upload.hpp"
#include "core/api/run.hpp"
#include "core/probe.hpp"

namespace farsolve::client {
namespace {

// How often a sender follows its run into a new upload before it has finished.
constexpr int kMaxRounds = 6;
// Learning what is stored takes a call to every worker. Smaller shares ask only if they were begun before.
constexpr Index kMostSharesThatAsk = 32;
constexpr Seconds kSendersPoll{2}, kLongestRest{20};
// A worker answers a sender sooner than this only to tell it something, or if it has too many to keep
// waiting.
constexpr Seconds kPromptReply{0.5};

// Senders have origins of their own, so that of the first row stands for all. Its file says nothing of the
// others', unless it has the whole matrix, as those do that go by the homes.
std::string origin_for_all(const RowUpload& upload) {
  if (!upload.by_homes && (upload.first_row != 0 || !upload.wanted(0, {}))) return "";
  return upload.rows->rows() == upload.rows->cols() ? upload.origin : unique_name();
}

// Rows that are spread over a share tell more of the columns than one strip does.
class Share final : public codec::Entries {
 public:
  explicit Share(const RowSource& rows) : rows_(rows) {}

  Index rows() const override { return rows_.rows(); }
  Index cols() const override { return rows_.cols(); }
  Dtype dtype() const override { return rows_.dtype(); }
  void read(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override {
    rows_.sample(rows, cols, out);
  }

 private:
  const RowSource& rows_;
};

class RowSender {
 public:
  RowSender(Failover& cluster, const RowUpload& upload, const UploadObserver& observer)
      : cluster_(cluster),
        upload_(upload),
        observer_(observer),
        rows_(*upload.rows),
        shape_({{"n", upload.rows->cols()},
                {"dtype", name_of(upload.rows->dtype())},
                {"matrix_rounding", upload.rows->rounding()},
                {"user", upload.user},
                {"run", upload.run},
                {"origin", origin_for_all(upload)},
                {"rereadable", bool(upload.stay)},
                {"by_homes", upload.by_homes}}),
        uploader_(cluster, upload.id, observer) {
    uploader_.open(shape_);
    // For good: the entries of b that this sender writes are those of these rows.
    parts_ = uploader_.matrix_parts(rows_, upload.first_row);
    std::erase_if(parts_, [&](const Part& part) {
      return !upload.wanted(part.index, uploader_.share_home_of(part.index));
    });
    uploader_.stop_at_other_numbers(is_chosen_run(upload.run));
  }

  UploadCounts send() {
    for (int round = 1; !try_to_send(); ++round, uploader_.open(shape_)) {
      if (round == kMaxRounds)
        throw Failure(error(Code::unavailable, "the upload of job {} keeps being begun again", upload_.id));
    }
    const UploadCounts coded = strips_ ? strips_->counts() : UploadCounts();
    return {std::ssize(parts_) + coded.parts, std::min(std::ssize(parts_), uploader_.sent()) + coded.sent};
  }

  // Until the job is acknowledged. No outage is a reason to give up.
  void stay() {
    const std::string share = uploader_.share(digests_of(parts_)).front();
    Instant rested_at;
    bool is_complete = true;
    Json sent_again;
    for (double requested_at_s = 0;;) {
      const auto job = report_presence(share);
      if (!job && job.error().code == Code::unavailable) continue;
      if (job->at("acknowledged") == true) {
        const Status confirmed = capture([&] { uploader_.confirm(job.value(), digests_of(parts_)); });
        if (!confirmed && confirmed.error().code == Code::unavailable) continue;
        return confirmed.value();
      }
      if (job->at("state") == "cancelled") throw Failure(cancelled_early(upload_.id));
      if (is_complete && is_request_to_others(job.value())) requested_at_s = job->at("parts_requested_at_s");
      if (job->at("parts_requested_at_s") != requested_at_s || job->at("upload") != uploader_.number())
        is_complete = false;
      const Instant began = std::chrono::steady_clock::now();
      // A job that names other parts than before is waiting for them.
      const Json wanted = job->value("wanted_parts", Json::array());
      const bool is_urgent = !wanted.empty() && wanted != sent_again;
      if (is_complete || job->at("takes_parts") == false || (began < rested_at && !is_urgent)) continue;
      probe("client.sent_parts_again");
      sent_again = wanted;
      const auto resent = capture([&] { return uploader_.open(shape_), try_to_send(/*again=*/true); });
      // Each round asks every worker, and a commit that waits for slower senders keeps calling for more.
      const Instant ended = std::chrono::steady_clock::now();
      rested_at = ended + std::min<Seconds>(3 * (ended - began), kLongestRest);
      requested_at_s = job->at("parts_requested_at_s");
      if (resent || resent.error().code != Code::unavailable) is_complete = resent.value();
    }
  }

 private:
  // Or hundreds would open the upload again, and keep the voters from the one that has the lost parts.
  bool is_request_to_others(const Json& job) {
    const auto wanted = job.value("wanted_parts", std::set<Index>());
    return std::ranges::none_of(parts_, [&](const Part& part) { return wanted.contains(part.index); }) &&
           uploader_.note_wanted(job);
  }

  Result<Json> report_presence(const std::string& share) {
    if (prompt_replies_ > 1) std::this_thread::sleep_for(kSendersPoll / 2), prompt_replies_ = 0;
    const Instant asked = std::chrono::steady_clock::now();
    auto job = cluster_.call(
        {"POST", fmt::format("{}/senders?wait_s={}", job_path(upload_.id), kSendersPoll.count()), share});
    prompt_replies_ = std::chrono::steady_clock::now() - asked < kPromptReply ? prompt_replies_ + 1 : 0;
    return job;
  }

  // Returns false if the run has gone on in another upload, which lacks what was sent.
  bool try_to_send(bool again = false) {
    learn_what_is_stored(again);
    const Status sent = capture([&] { send_parts_and_strips(); });
    // Either way the upload holds rows that no commit may take.
    const Status unchanged = capture([&] { upload_.rows->check_unchanged(); });
    if (uploader_.met_other_numbers() ||
        (!unchanged && (uploader_.sent() > 0 || (strips_ && strips_->has_sent()))))
      uploader_.abort();
    unchanged.value();
    if (uploader_.met_other_numbers()) return uploader_.stop_at_other_numbers(false), false;
    if (!sent && is_unknown(sent.error())) return false;
    sent.value();

    const Json job = uploader_.finish();
    if (!is_committed(job)) return job.at("upload") == uploader_.number();
    const bool is_closed = uploader_.closed() || (strips_ && strips_->is_closed());
    if (again || (job.at("takes_parts") == true && !is_closed)) return true;
    const Status compared = capture([&] {
      uploader_.compare(job, digests_of(parts_));
      if (strips_) strips_->compare(job);
    });
    if (is_closed && (compared || compared.error().code == Code::conflict))
      throw Failure(takes_no_more(upload_.id));
    return compared.value(), true;
  }

  // In the order of the rows, which may come in no other.
  void send_parts_and_strips() {
    std::ranges::move(std::exchange(set_aside_, {}), std::back_inserter(parts_));
    std::ranges::sort(parts_, {}, &Part::index);
    const Bytes memory = upload_memory(std::ssize(parts_) * uploader_.cut().size(0));
    if (upload_.resumes) set_aside([&](const Part& part) { return uploader_.holds_any(part.index); });
    std::vector<Index> strips = whole_strips();
    Bytes total = 0, done = 0;
    for (const Part& part : parts_) total += part.size();
    strips_.emplace(cluster_, upload_.id, shape_, upload_.coding, observer_.on_waiting,
                    [&](Bytes more) { observer_.on_progress(done += more, total); });
    const std::shared_ptr<void> on_exit(nullptr, [this](void*) { strips_->slabs().end(); });
    if (!strips_->may_take(std::ssize(strips))) return uploader_.send(parts_, memory);

    // All goes in the order of the rows, since an iterator cannot turn back.
    Index sent = 0;
    const auto send_parts_before = [&](Index strip) {
      const Index end =
          std::ranges::count_if(parts_, [&](const Part& part) { return strip_of(part) < strip; });
      const std::span due = std::span(parts_).first(end).subspan(std::exchange(sent, end));
      if (!due.empty()) uploader_.send(due, memory, nullptr, done);
      for (const Part& part : due) done += part.size();
    };
    send_parts_before(strips[0]);
    const auto read_first = [&] {
      const Buffer numbers = read_strip(rows_, upload_.first_row, strips[0]);
      rows_.put_back(rows_of_strip(uploader_.cut(), strips[0]).first - upload_.first_row, numbers);
      return numbers;
    };
    const Share all(*upload_.rows);
    if (strips_->settle(strips[0], read_first, upload_.rows->has_cheap_rows() ? &all : nullptr,
                        always_asks())) {
      set_aside([&](const Part& part) { return std::ranges::binary_search(strips, strip_of(part)); });
      if (upload_.resumes) total -= drop_stored(strips);
      for (auto first = strips.begin(); first != strips.end();) {
        send_parts_before(*first);
        const auto end = sent < std::ssize(parts_) ? std::ranges::upper_bound(strips, strip_of(parts_[sent]))
                                                   : strips.end();
        strips_->slabs().send(rows_, upload_.first_row, std::span(std::exchange(first, end), end));
      }
    }
    uploader_.send(std::span(parts_).subspan(sent), memory, nullptr, done);
  }

  // Until the next try.
  void set_aside(const std::function<bool(const Part&)>& is_to_go) {
    const auto gone = std::ranges::stable_partition(parts_, std::not_fn(is_to_go));
    set_aside_.insert(set_aside_.end(), gone.begin(), gone.end());
    parts_.erase(gone.begin(), gone.end());
  }

  // Returns their raw size.
  Bytes drop_stored(std::vector<Index>& strips) {
    const MatrixParts cut = uploader_.cut();
    std::vector<bool> is_stored(cut.count());
    strips_->mark_stored(is_stored);
    Bytes dropped = 0;
    std::erase_if(strips, [&](Index strip) {
      const auto [first, end] = rows_of_strip(cut, strip);
      const bool is_there = is_stored[first / cut.rows_per_part()];
      if (is_there) dropped += (end - first) * cut.row_size();
      return is_there;
    });
    return dropped;
  }

  Index strip_of(const Part& part) const { return part.first / rows_.cols() / strip_height_; }

  // Those of which this sender has every row.
  std::vector<Index> whole_strips() const {
    std::map<Index, Index> rows;
    for (const Part& part : parts_) rows[strip_of(part)] += part.count / rows_.cols();
    std::vector<Index> whole;
    for (const auto& [strip, count] : rows) {
      const auto [first, end] = rows_of_strip(uploader_.cut(), strip);
      if (count == end - first && !upload_.stay) whole.push_back(strip);
    }
    return whole;
  }

  bool always_asks() const {
    return upload_.only_missing || upload_.resumes ||
           kMostSharesThatAsk * std::ssize(parts_) >= uploader_.cut().count();
  }

  void learn_what_is_stored(bool again) {
    if (again && uploader_.learn_what_is_wanted()) return;
    const bool asks = again || always_asks();
    const auto first_whole = std::ranges::find(parts_, false, &Part::is_piece);
    if (asks || first_whole != parts_.end())
      uploader_.learn_what_is_stored(asks ? std::nullopt : std::optional(first_whole->index));
  }

  Failover& cluster_;
  const RowUpload& upload_;
  const UploadObserver& observer_;
  LookAhead rows_;
  const Index strip_height_ = codec::rows_in_strip_of_parts(rows_.cols(), rows_.dtype());
  const Json shape_;
  Uploader uploader_;
  std::vector<Part> parts_, set_aside_;  // the second go in strips, or are there
  std::optional<StripUpload> strips_;    // of the latest try
  Index prompt_replies_ = 0;             // in a row
};

}  // namespace

Result<std::string> begin_run(Failover& cluster, const std::string& id) {
  const auto like_its_senders = cluster.ride_out_outages();
  return capture([&] {
    const Json run = cluster.call({"POST", job_path(id) + "/runs"})->at("run");
    if (!run.is_string() || !is_issued_run(run.get<std::string>())) throw Failure(unexpected_reply());
    return run.get<std::string>();
  });
}

Status check_run_of_share(const std::string& id, const std::string& run, bool stays) {
  if (stays || is_issued_run(run)) return run.empty() ? Status() : check_run_of(id, run);
  return error(Code::invalid,
               "a sender that does not stay needs a run that the service has issued, or a commit could take "
               "the rows that an earlier start has left under the same name; {}",
               how_to_get_a_run(id));
}

Result<UploadCounts> upload_rows(Failover& cluster, const RowUpload& upload, const UploadObserver& observer) {
  const Index n = upload.rows->cols(), end_row = upload.first_row + upload.rows->rows();
  if (end_row > n) return error(Code::invalid, "the rows end at {}, past n = {}", end_row, n);
  if (const Status run = check_run_of_share(upload.id, upload.run, bool(upload.stay)); !run)
    return run.error();
  require(!upload.resumes || !upload.stay, "a sender that stays answers for all its parts");
  const auto since_other_senders_rows_are_at_stake = cluster.ride_out_outages();
  const auto counts = capture([&] {
    RowSender sender(cluster, upload, observer);
    const UploadCounts sent = sender.send();
    if (upload.stay) upload.stay(), sender.stay();
    return sent;
  });
  // It has expired, or the voters were rebuilt. A job that was deleted says so.
  if (!counts && is_unknown(counts.error()))
    return error(Code::unavailable, "the upload of job {} is lost; upload its rows again", upload.id);
  return counts;
}

}  // namespace farsolve::client
