#include "client/upload/coded_upload.hpp"

#include <numeric>

#include "client/rows/array_view.hpp"
#include "core/api/job_id.hpp"

namespace farsolve::client {
namespace {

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

CodedUpload::CodedUpload(Failover& cluster, Uploader& uploader, const Submission& submission)
    : uploader_(uploader),
      submission_(submission),
      matrix_{submission.matrix->cols(), submission.matrix->dtype()},
      lines_(*submission.matrix),
      rows_(*submission.matrix),
      chooser_(cluster, matrix_, submission.coding),
      slabs_(uploader, submission.id, submission.coding) {}

bool CodedUpload::settle_form() {
  if (uploader_.closed()) return settle_closed();
  const bool has_cut = !uploader_.cut_sha256().empty();
  const bool must_be_coded = has_cut && uploader_.job().at("state") != "uploading";
  if (!must_be_coded && (submission_.coding == Coding::raw || !uploader_.takes_slabs())) return false;
  if (!has_cut && !slabs_.maker() && !std::exchange(has_chosen_, true)) choose_cut();
  if (!slabs_.agree_on_cut(lines_.are_columns(), [this] { find_lost_cut(); })) return false;
  if (has_cheap_lines() || slabs_.maker()->cut().has_strips_of_parts()) return true;
  if (!must_be_coded) return uploader_.leave_cut(), false;
  if (rows_.access() == RowSource::Access::any_order) return true;
  throw Failure(error(Code::conflict,
                      "job {} has lost parts of its coded matrix, which cannot be made from rows that "
                      "come in order; give A as an array or a file, or choose another id",
                      submission_.id));
}

// Whatever form the job has, the fingerprint tells whether these are its numbers. A matrix that several
// senders have coded has none, and is told by its sum, which any cut gives.
bool CodedUpload::settle_closed() {
  if (!uploader_.takes_slabs()) return false;
  if (slabs_.maker() && slabs_.maker()->knows_all_sums()) return true;
  if (!uploader_.is_told_by_sum()) return false;
  slabs_.take_cut(cut_of_parts(uploader_.cut_key(), codec::Order::natural(matrix_.n)), lines_.are_columns());
  return true;
}

void CodedUpload::choose_cut() {
  const Bytes memory = upload_memory(matrix_.n * matrix_.row_size(), submission_.least_memory);
  const Bytes to_code = has_cheap_lines()
                            ? SlabMaker::most_memory(matrix_, lines_.are_columns(), memory_for_coding(memory))
                            : memory_for_strips(matrix_);
  if (!chooser_.is_worth_trying(memory + to_code)) return;
  const std::string key = own_id(submission_.id);
  if (has_cheap_lines()) {
    if (auto ordering = chooser_.choose(lines_))
      slabs_.take_cut(cut_with(key, std::move(*ordering)), lines_.are_columns());
    return;
  }
  Buffer numbers;
  const codec::EntriesInMemory strip = first_strip(numbers);
  if (auto ordering = chooser_.choose(strip, strip))
    slabs_.take_cut(cut_of_parts(key, std::move(ordering->cols)), lines_.are_columns());
}

codec::EntriesInMemory CodedUpload::first_strip(Buffer& numbers) {
  numbers = read_strip(rows_, 0, 0);
  rows_.put_back(0, numbers);
  return {numbers.as<const double>(), matrix_.n, matrix_.dtype};
}

// A committed job takes only the slabs of its own cut. The same numbers give that again, if they are sampled
// as its first sender did.
void CodedUpload::find_lost_cut() {
  const auto take_if_it = [&](const std::string& bytes) {
    const bool is_it = to_hex(sha256(bytes)) == uploader_.cut_sha256();
    if (is_it) slabs_.take_cut(bytes, lines_.are_columns());
    return is_it;
  };
  for (const bool is_turned : {false, true}) {
    for (const bool has_cheap_columns : {true, false}) {
      if (rows_.access() != RowSource::Access::any_order) continue;
      if ((is_turned || has_cheap_columns) && !lines_.has_cheap_columns()) continue;
      codec::Ordering ordering =
          codec::find_ordering(SeenAs(lines_, is_turned, has_cheap_columns), on_all_cores);
      if (is_turned) std::swap(ordering.rows, ordering.cols);
      if (take_if_it(cut_with(uploader_.cut_key(), std::move(ordering)))) return;
    }
  }
  Buffer numbers;
  if (take_if_it(
          cut_of_parts(uploader_.cut_key(), codec::order_of_columns(first_strip(numbers), on_all_cores))))
    return;
  throw Failure(error(Code::conflict,
                      "job {} has lost its coded matrix with the order of its rows, and this A gives another "
                      "order; give the same A as an array or a .npy file, on the kind of machine that first "
                      "sent it, or choose another id",
                      submission_.id));
}

std::string CodedUpload::cut_with(const std::string& key, codec::Ordering of_lines) const {
  if (lines_.are_columns()) std::swap(of_lines.rows, of_lines.cols);
  return codec::Cut(key, matrix_.dtype, std::move(of_lines)).encode();
}

std::string CodedUpload::cut_of_parts(const std::string& key, codec::Order cols) const {
  return codec::Cut(key, matrix_.dtype, {codec::strips_of_parts(matrix_.n, matrix_.dtype), std::move(cols)})
      .encode();
}

Json CodedUpload::send(Bytes memory) {
  const codec::Cut& cut = slabs_.maker()->cut();
  Bytes done = 0;
  Index left = cut.slabs();
  const std::shared_ptr<void> on_exit(nullptr, [this](void*) { slabs_.end(); });
  slabs_.begin(memory, chooser_.cheapest(), [&](Index slab, bool) {
    uploader_.note_progress(done += cut.raw_size(slab), matrix_.n * matrix_.row_size(), --left);
  });
  if (has_cheap_lines() || !cut.has_strips_of_parts()) {
    slabs_.send(lines_.source());
  } else {
    std::vector<Index> strips(cut.strips());
    std::iota(strips.begin(), strips.end(), 0);
    slabs_.send(rows_, 0, strips);
  }
  return slabs_.describe();
}

}  // namespace farsolve::client
