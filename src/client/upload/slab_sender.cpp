#include "client/upload/slab_sender.hpp"

#include "client/rows/viewed_rows.hpp"
#include "client/upload/send_queue.hpp"
#include "client/upload/shared_digests.hpp"
#include "codec/strips/choice.hpp"
#include "core/probe.hpp"

namespace farsolve::client {
namespace {

using codec::Effort;

constexpr int kMostTriesOfCuts = 4;
// After so many refusals, no more is coded.
constexpr Index kMostRefused = 8;

}  // namespace

// The slabs on their way. Each strip's go to one worker, so several strips must travel at once.
// Its threads still run while it is destroyed, so they never reach it through the sender's pointer.
class SlabSender::Outbox {
 public:
  Outbox(SlabSender& sender, Bytes memory, Effort cheapest, OnDone on_done)
      : sender_(sender),
        cut_(sender.maker_->cut()),
        memory_(memory),
        cheapest_(cheapest),
        on_done_(std::move(on_done)),
        states_(cut_.slabs()),
        queue_(memory) {}

  // Nothing if none of these slabs is left to make.
  std::optional<SlabMaker::Pass> next_pass(Index first, Index end) {
    std::vector<bool> to_code(cut_.slabs());
    bool is_any_due = false;
    for (Index slab = first; slab < end; ++slab) {
      if (states_[slab] != State::due && states_[slab] != State::refused) continue;
      to_code[slab] = sender_.is_to_code(slab);
      to_code[slab] || !sender_.maker_->sum_of(slab) ? void(is_any_due = true) : note_done(slab, 0);
    }
    if (!is_any_due) return std::nullopt;
    return SlabMaker::Pass{std::move(to_code), [this](Index slab) { return effort_for(slab); },
                           [this](Index slab, Buffer bytes) { add(slab, std::move(bytes)); },
                           memory_for_coding(memory_)};
  }

  void make(const RowSource& lines, Index first_line, Index first_slab, Index end_slab) {
    while (const auto pass = next_pass(first_slab, end_slab)) sender_.maker_->run(lines, *pass, first_line);
  }

  void hand_over(Index strip, Buffer rows) {
    strips_.drain();
    strips_.add(1, [this, strip, rows] {
      const Index height = std::ssize(cut_.rows().cluster(strip));
      make(ViewedRows({rows.as<double>().data(), cut_.dtype(), height, cut_.n(), cut_.n(), 1}),
           cut_.rows().start(strip), cut_.slab_at(strip, 0), cut_.slab_at(strip + 1, 0));
    });
  }

  void drain() { strips_.drain(), queue_.drain(); }
  bool has_refused() const {
    return std::ranges::any_of(states_, [](const auto& state) { return state == State::refused; });
  }

 private:
  enum class State : char { due, on_its_way, refused, done };

  bool may_code(Index slab) const {
    return states_[slab] != State::refused && refused_ < kMostRefused && sender_.coding_ != Coding::raw;
  }

  Effort effort_for(Index slab) const {
    return may_code(slab) ? codec::effort_for(double(queue_.held()) / double(memory_), cheapest_)
                          : Effort::none;
  }

  void add(Index slab, Buffer bytes) {
    Uploader& uploader = sender_.uploader_;
    const Part part = sender_.part_of(slab);
    if (!uploader.needed(part)) return note_done(slab, 0);
    uploader.refuse_other_numbers(part);
    if (bytes.empty()) return;  // the next pass codes it
    const std::lock_guard lock(adding_);
    queue_.await_room(bytes.size());
    const SharedDigests::Ticket ticket = digests_.add(bytes);
    const State before = states_[slab].exchange(State::on_its_way);
    try {
      queue_.add_in_lane(uploader.home_number(cut_.strip_of(slab)), bytes.size(),
                         [=, this] { send(part, ticket, before == State::refused); });
    } catch (...) {
      states_[slab] = before;
      throw;
    }
  }

  // A worker checks what it decodes. So an encoder's mistake costs only a second try, without coding.
  void send(Part part, const SharedDigests::Ticket& ticket, bool is_second_try) {
    const Buffer& bytes = ticket->bytes;
    DigestAndWaypoints hashed = digests_.digest_of(ticket);
    part.sha256_of_slab = to_hex(hashed.digest), part.waypoints = std::move(hashed.waypoints);
    const Status sent = capture([&] { sender_.uploader_.send(part, {bytes}); });
    if (sent) return note_done(part.index, bytes.size());
    const bool is_refusal = sent.error().code == Code::corrupt || sent.error().code == Code::invalid;
    if (!is_refusal || is_second_try) sent.value();
    states_[part.index] = State::refused, ++refused_;
    probe("client.slab_refused");
  }

  void note_done(Index slab, Bytes sent) {
    const std::lock_guard lock(counting_);
    if (sent > 0) sender_.sizes_[slab] = sent;
    if (states_[slab].exchange(State::done) != State::done) on_done_(slab, sent > 0);
  }

  SlabSender& sender_;
  const codec::Cut& cut_;
  const Bytes memory_;
  const Effort cheapest_;
  const OnDone on_done_;
  std::vector<std::atomic<State>> states_;
  std::atomic<Index> refused_ = 0;
  SharedDigests digests_;
  std::mutex adding_, counting_;
  // Last, since their threads use all the rest. The second codes one strip, and keeps it if that fails.
  SendQueue queue_, strips_{1};
};

SlabSender::SlabSender(Uploader& uploader, const std::string& job_id, Coding coding)
    : uploader_(uploader), job_id_(job_id), coding_(coding) {}

SlabSender::~SlabSender() = default;

void SlabSender::take_cut(const std::string& bytes, bool by_columns) {
  const MatrixParts matrix = uploader_.cut();
  outbox_.reset();
  maker_ = std::make_unique<SlabMaker>(codec::Cut::decode(bytes, matrix.n, matrix.dtype).value(), job_id_,
                                       by_columns);
  cut_bytes_ = bytes, cut_sha256_ = to_hex(sha256(bytes));
  sizes_.assign(maker_->cut().slabs(), 0);
}

bool SlabSender::agree_on_cut(bool by_columns, const std::function<void()>& find_lost) {
  // Another sender's cut may get there first.
  for (int tries = 0; tries < kMostTriesOfCuts; ++tries) {
    if (!uploader_.cut_sha256().empty() && uploader_.cut_sha256() != cut_sha256_) {
      const Result<std::string> bytes = uploader_.fetch_cut();
      if (bytes || bytes.error().code != Code::not_found) {
        take_cut(bytes.value(), by_columns);
      } else if (uploader_.job().at("state") != "uploading") {
        find_lost();
      }
    }
    if (!maker_ || uploader_.closed()) return maker_ && uploader_.cut_sha256() == cut_sha256_;
    if (!uploader_.put_cut(cut_bytes_, cut_sha256_, maker_->cut())) return false;
    if (uploader_.cut_sha256() == cut_sha256_) return true;
  }
  throw Failure(error(Code::unavailable, "the order of the rows of job {} cannot be read", job_id_));
}

void SlabSender::begin(Bytes memory, Effort cheapest, OnDone on_done) {
  outbox_.reset();
  outbox_ = std::make_unique<Outbox>(*this, memory, cheapest, std::move(on_done));
}

void SlabSender::end() {
  outbox_.reset();
  if (maker_) maker_->free_memory();
}

Part SlabSender::part_of(Index slab) const {
  const std::optional<codec::Sum>& sum = maker_->sum_of(slab);
  return {.kind = "matrix",
          .index = slab,
          .dtype = maker_->cut().dtype(),
          .sha256 = sum ? to_hex(sum->encode()) : ""};
}

// One that is stored is only summed at first, since it most likely has these numbers.
bool SlabSender::is_to_code(Index slab) const {
  return uploader_.needed(part_of(slab)) && (maker_->sum_of(slab) || !uploader_.holds_any(slab));
}

void SlabSender::send(const RowSource& lines) {
  do {
    outbox_->make(lines, 0, 0, maker_->cut().slabs());
    outbox_->drain();
  } while (outbox_->has_refused());
  lines.check_unchanged();
}

// The last strip waits until the rows are known to have held still, so a mixture of two matrices has a gap.
void SlabSender::send(const RowSource& rows, Index first_row, std::span<const Index> strips) {
  const codec::Cut& cut = maker_->cut();
  const auto is_due = [&](Index strip) {
    return outbox_->next_pass(cut.slab_at(strip, 0), cut.slab_at(strip + 1, 0)).has_value();
  };
  const auto inspect = [&](Index row, Index col, const ArrayView& block) {
    if (const auto bad = block.first_not_finite())
      throw Failure(not_finite("A", bad->number, first_row + row + bad->row, col + bad->col));
  };
  const Index height = std::ssize(cut.rows().cluster(0));
  const RowRange with_edges{std::max<Index>(0, (strips.front() - 1) * height - first_row),
                            std::min(rows.rows(), (strips.back() + 2) * height - first_row)};
  do {
    std::vector<Index> due;
    std::ranges::copy_if(strips, std::back_inserter(due), is_due);
    if (due.empty()) break;
    const std::unique_ptr<Watch> watch = rows.watch(with_edges, inspect);
    for (const Index strip : due) {
      Buffer numbers = read_strip(rows, first_row, strip);
      if (watch && strip == due.back()) watch->confirm();
      hand_over(strip, std::move(numbers));
    }
    outbox_->drain();
  } while (outbox_->has_refused());
  rows.check_unchanged();
}

void SlabSender::hand_over(Index strip, Buffer rows) { outbox_->hand_over(strip, std::move(rows)); }

void SlabSender::drain() {
  outbox_->drain();
  if (!outbox_->has_refused()) return;
  throw Failure(error(Code::unavailable,
                      "a worker has refused coded rows of job {}, which are no longer here; hand them over "
                      "again with the coding raw",
                      job_id_));
}

PartDigests SlabSender::digests() const {
  PartDigests known;
  for (Index slab = 0; maker_ && slab < maker_->cut().slabs(); ++slab) {
    if (maker_->sum_of(slab)) known[slab] = part_of(slab).sha256;
  }
  return known;
}

Json SlabSender::describe() const {
  const codec::Cut& cut = maker_->cut();
  Json parts = Json::array();
  Bytes sent = 0, raw = 0, unsent = 0;
  for (Index slab = 0; slab < cut.slabs(); ++slab) {
    parts.push_back(part_of(slab).sha256);
    sent += sizes_[slab], (sizes_[slab] > 0 ? raw : unsent) += cut.raw_size(slab);
  }
  // What an earlier sender has stored is taken to be as small.
  if (sent > 0) sent += Bytes(double(sent) / double(raw) * double(unsent));
  parts.push_back(cut_sha256_);
  return {{"matrix_parts", std::move(parts)},
          {"cut_sha256", cut_sha256_},
          {"matrix_sum", to_hex(maker_->sum_of_lines().encode())},
          {"fingerprint", maker_->fingerprint()},
          {"sent_bytes", sent}};
}

RowRange rows_of_strip(const MatrixParts& matrix, Index strip) {
  const Index height = codec::rows_in_strip_of_parts(matrix.n, matrix.dtype);
  return {strip * height, std::min(matrix.n, (strip + 1) * height)};
}

Buffer read_strip(const RowSource& rows, Index first_row, Index strip) {
  const MatrixParts matrix{rows.cols(), rows.dtype()};
  const auto [first, end] = rows_of_strip(matrix, strip);
  const Buffer numbers = Buffer::allocate((end - first) * matrix.row_size());
  std::vector<RowsTo> targets;
  for (Index part = first / matrix.rows_per_part(); matrix.first_row(part) < end; ++part) {
    const Buffer of_part =
        numbers.slice((matrix.first_row(part) - first) * matrix.row_size(), matrix.size(part));
    targets.push_back({matrix.first_row(part) - first_row, of_part.as<double>()});
  }
  read_together(rows, targets);
  return numbers;
}

// One is being read, and the last is held as rows and as tiles.
Bytes memory_for_strips(const MatrixParts& matrix) {
  return 3 * rows_of_strip(matrix, 0).end * matrix.row_size() + SlabMaker::memory_of_threads();
}

}  // namespace farsolve::client
