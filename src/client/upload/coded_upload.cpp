#include "client/upload/coded_upload.hpp"

#include "client/rows/array_view.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/send_queue.hpp"
#include "client/upload/soonest.hpp"
#include "codec/strips/choice.hpp"
#include "core/api/job_id.hpp"
#include "core/headroom.hpp"
#include "core/memory_limit.hpp"
#include "core/probe.hpp"

namespace farsolve::client {
namespace {

using codec::Effort;

constexpr Seconds kTimeToProbe{0.4};
constexpr int kMostTriesOfCuts = 4;
// After so many refusals, no more is coded.
constexpr Index kMostRefused = 8;

void on_all_cores(Index count, const std::function<void(Index)>& body) {
  in_parallel(count, reader_count(), body);
}

Bytes raw_size_of(const Lines& lines) {
  return lines.rows() * lines.source().numbers_per_row() * kNumberBytes;
}

// Lines as a sender with another layout would see them.
class SeenAs final : public codec::Entries {
 public:
  SeenAs(const Lines& lines, bool is_turned, bool has_cheap_columns)
      : lines_(lines), is_turned_(is_turned), has_cheap_columns_(has_cheap_columns) {}

  Index rows() const override { return lines_.rows(); }
  Index cols() const override { return lines_.cols(); }
  Dtype dtype() const override { return lines_.dtype(); }
  bool has_cheap_columns() const override { return has_cheap_columns_; }
  void read(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override {
    if (!is_turned_) return lines_.read(rows, cols, out);
    std::vector<double> turned(out.size());
    lines_.read(cols, rows, turned);
    ArrayView{turned.data(), dtype(), std::ssize(rows), std::ssize(cols), 1, std::ssize(rows)}.pack(
        out.data());
  }

 private:
  const Lines& lines_;
  const bool is_turned_, has_cheap_columns_;
};

}  // namespace

// The slabs on their way. Each strip's go to one worker, so several strips must travel at once.
class CodedUpload::Outbox {
 public:
  Outbox(CodedUpload& upload, Bytes memory)
      : upload_(upload), cut_(upload.maker_->cut()), memory_(memory), states_(cut_.slabs()), queue_(memory) {}

  // Returns false if there is nothing left to do.
  bool begin_pass(std::vector<bool>& to_code) {
    bool is_any_due = false;
    to_code.assign(cut_.slabs(), false);
    for (Index slab = 0; slab < cut_.slabs(); ++slab) {
      if (states_[slab] == State::done) continue;
      to_code[slab] = upload_.is_to_code(slab);
      to_code[slab] || !upload_.maker_->sum_of(slab) ? void(is_any_due = true) : note_done(slab, 0);
    }
    return is_any_due;
  }

  Effort effort_for(Index slab) {
    if (states_[slab] == State::refused || refused_ >= kMostRefused ||
        upload_.submission_.coding == Coding::raw)
      return Effort::none;
    states_[slab] = State::coded;
    return codec::effort_for(double(queue_.held()) / double(memory_), upload_.cheapest_);
  }

  void add(Index slab, Buffer bytes) {
    Uploader& uploader = upload_.uploader_;
    const Part part = upload_.part_of(slab);
    if (!uploader.needed(part)) return note_done(slab, 0);
    uploader.refuse_other_numbers(part);
    if (bytes.empty()) return;  // the next pass codes it
    const std::lock_guard lock(adding_);
    queue_.await_room(bytes.size());
    queue_.add_in_lane(uploader.home_number(cut_.strip_of(slab)), bytes.size(),
                       [this, part, bytes] { send(part, bytes); });
  }

  void drain() { queue_.drain(); }

 private:
  enum class State : char { due, coded, refused, done };

  // A worker checks what it decodes. So an encoder's mistake costs only a second try, without coding.
  void send(const Part& part, const Buffer& bytes) {
    const Status sent = capture([&] { upload_.uploader_.send(part, {bytes}); });
    if (sent) return note_done(part.index, bytes.size());
    const bool is_refusal = sent.error().code == Code::corrupt || sent.error().code == Code::invalid;
    if (!is_refusal || states_[part.index] != State::coded) sent.value();
    states_[part.index] = State::refused, ++refused_;
    probe("client.slab_refused");
  }

  void note_done(Index slab, Bytes sent) {
    if (sent > 0) upload_.sizes_[slab] = sent;
    const std::lock_guard lock(counting_);
    states_[slab] = State::done;
    upload_.uploader_.note_progress(done_ += cut_.raw_size(slab), raw_size_of(upload_.lines_), --left_);
  }

  CodedUpload& upload_;
  const codec::Cut& cut_;
  const Bytes memory_;
  std::vector<std::atomic<State>> states_;
  std::atomic<Index> refused_ = 0;
  std::mutex adding_, counting_;
  Bytes done_ = 0;  // raw
  Index left_ = cut_.slabs();
  SendQueue queue_;  // last, since its threads use all the rest
};

CodedUpload::CodedUpload(Failover& cluster, Uploader& uploader, const Submission& submission)
    : cluster_(cluster), uploader_(uploader), submission_(submission), lines_(*submission.matrix) {}

bool CodedUpload::settle_form() {
  const bool has_cut = !uploader_.cut_sha256().empty();
  // Whatever form the job has, the fingerprint tells whether these are its numbers.
  if (uploader_.closed()) return (has_cut || uploader_.takes_slabs()) && maker_ && maker_->knows_all_sums();
  if (has_cut && uploader_.job().at("state") != "uploading") {
    if (lines_.source().access() != RowSource::Access::any_order) {
      throw Failure(error(Code::conflict,
                          "job {} has lost parts of its coded matrix, which cannot be made from rows that "
                          "come in order; give A as an array or a file, or choose another id",
                          submission_.id));
    }
  } else if (submission_.coding == Coding::raw || !lines_.source().has_cheap_rows()) {
    return false;
  } else if (!has_cut) {
    if (!uploader_.takes_slabs()) return false;
    if (!maker_ && !std::exchange(has_chosen_, true) && is_worth_trying()) choose_cut();
    if (!maker_) return false;
  }
  // Another sender's cut may get there first.
  for (int tries = 0; tries < kMostTriesOfCuts; ++tries) {
    if (!uploader_.cut_sha256().empty() && uploader_.cut_sha256() != cut_sha256_) {
      const Result<std::string> bytes = uploader_.fetch_cut();
      if (bytes || bytes.error().code != Code::not_found) {
        take_cut(bytes.value());
      } else if (uploader_.job().at("state") != "uploading") {
        find_lost_cut();
      } else if (!maker_) {
        return false;
      }
    }
    if (!uploader_.put_cut(cut_bytes_, cut_sha256_, maker_->cut())) return false;
    if (uploader_.cut_sha256() == cut_sha256_) return true;
  }
  throw Failure(error(Code::unavailable, "the order of the rows of job {} cannot be read", submission_.id));
}

bool CodedUpload::is_worth_trying() const {
  if (submission_.coding == Coding::coded) return true;
  const Bytes size = raw_size_of(lines_), memory = upload_memory(size, submission_.least_memory);
  return size >= kLeastCoded &&
         memory + SlabMaker::most_memory(lines_, memory_for_coding(memory)) <=
             std::min(memory_limit(), headroom()) / 2 &&
         codec::has_like_columns(lines_, on_all_cores);
}

void CodedUpload::choose_cut() {
  std::optional<codec::Ordering> ordering =
      submission_.coding == Coding::coded ? codec::find_ordering(lines_, on_all_cores) : order_if_sooner();
  if (ordering) take_cut(cut_with(own_id(submission_.id), std::move(*ordering)));
}

// The line is measured while the order is sought, which is given up if no coding could keep up with it.
std::optional<codec::Ordering> CodedUpload::order_if_sooner() {
  Circumstances at{raw_size_of(lines_), ceil_div(lines_.rows(), codec::kClusterSize), core_count()};
  const std::vector<Json> workers = live_workers(cluster_);
  for (const Json& worker : workers) {
    at.worker_cores += worker.at("threads").get<Index>();
    at.worker_memory += worker.at("memory_bytes").get<Bytes>();
    at.free_disk += worker.at("disk_free_bytes").get<Bytes>();
  }
  if (at.has_room_for_raw()) probe_.emplace(cluster_, workers, kTimeToProbe, at.raw_size);
  std::once_flag is_measured;
  double line_bytes_per_s = 0;
  const auto loses = [&](const codec::Trial& trial) {
    if (probe_) std::call_once(is_measured, [&] { line_bytes_per_s = probe_->bytes_per_s(); });
    return is_raw_sooner(at, line_bytes_per_s, trial);
  };
  struct Outrun {};
  const codec::Threads unless_outrun = [&](Index count, const std::function<void(Index)>& body) {
    on_all_cores(
        count, [&](Index k) { probe_ && probe_->is_over() && loses(kBestTrial) ? throw Outrun() : body(k); });
  };
  try {
    codec::Ordering ordering = codec::find_ordering(lines_, unless_outrun);
    const codec::Trial trial = codec::try_coding(lines_, ordering.rows, ordering.cols, unless_outrun);
    cheapest_ = trial.cheapest();
    if (trial.is_worth_coding() && !loses(trial)) return ordering;
  } catch (const Outrun&) {
  }
  return std::nullopt;
}

// A committed job takes only the slabs of its own cut. The same numbers give that again, if they are sampled
// as its first sender did.
void CodedUpload::find_lost_cut() {
  for (const bool is_turned : {false, true}) {
    for (const bool has_cheap_columns : {true, false}) {
      if ((is_turned || has_cheap_columns) && !lines_.has_cheap_columns()) continue;
      codec::Ordering ordering =
          codec::find_ordering(SeenAs(lines_, is_turned, has_cheap_columns), on_all_cores);
      if (is_turned) std::swap(ordering.rows, ordering.cols);
      const std::string bytes = cut_with(uploader_.cut_key(), std::move(ordering));
      if (to_hex(sha256(bytes)) == uploader_.cut_sha256()) return take_cut(bytes);
    }
  }
  throw Failure(error(Code::conflict,
                      "job {} has lost its coded matrix with the order of its rows, and this A gives another "
                      "order; give the same A as an array or a .npy file, on the kind of machine that first "
                      "sent it, or choose another id",
                      submission_.id));
}

// The ordering is that of the lines.
std::string CodedUpload::cut_with(const std::string& key, codec::Ordering ordering) const {
  if (lines_.are_columns()) std::swap(ordering.rows, ordering.cols);
  return codec::Cut(key, lines_.dtype(), std::move(ordering)).encode();
}

void CodedUpload::take_cut(const std::string& bytes) {
  maker_.emplace(lines_, codec::Cut::decode(bytes, lines_.rows(), lines_.dtype()).value(), submission_.id);
  cut_bytes_ = bytes, cut_sha256_ = to_hex(sha256(bytes));
  sizes_.assign(maker_->cut().slabs(), 0);
}

Part CodedUpload::part_of(Index slab) const {
  const std::optional<codec::Sum>& sum = maker_->sum_of(slab);
  return {
      .kind = "matrix", .index = slab, .dtype = lines_.dtype(), .sha256 = sum ? to_hex(sum->encode()) : ""};
}

// One that is stored is only summed at first, since it most likely has these numbers.
bool CodedUpload::is_to_code(Index slab) const {
  return uploader_.needed(part_of(slab)) && (maker_->sum_of(slab) || !uploader_.holds_any(slab));
}

Json CodedUpload::send(Bytes memory) {
  Outbox outbox(*this, memory);
  SlabMaker::Pass pass{{},
                       [&](Index slab) { return outbox.effort_for(slab); },
                       [&](Index slab, Buffer bytes) { outbox.add(slab, std::move(bytes)); },
                       memory_for_coding(memory)};
  while (outbox.begin_pass(pass.to_code)) maker_->run(pass), outbox.drain();
  lines_.source().check_unchanged();
  return describe();
}

Json CodedUpload::describe() const {
  Json parts = Json::array();
  Bytes sent = 0, raw = 0;
  for (Index slab = 0; slab < maker_->cut().slabs(); ++slab) {
    parts.push_back(part_of(slab).sha256);
    if (sizes_[slab] > 0) sent += sizes_[slab], raw += maker_->cut().raw_size(slab);
  }
  // What an earlier sender has stored is taken to be as small.
  if (sent > 0) sent += Bytes(double(sent) / double(raw) * double(raw_size_of(lines_) - raw));
  parts.push_back(cut_sha256_);
  return {{"matrix_parts", std::move(parts)},
          {"cut_sha256", cut_sha256_},
          {"matrix_sum", to_hex(maker_->sum_of_lines().encode())},
          {"fingerprint", maker_->fingerprint()},
          {"sent_bytes", sent}};
}

}  // namespace farsolve::client
