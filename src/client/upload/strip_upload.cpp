#include "client/upload/strip_upload.hpp"

#include "core/api/job_id.hpp"

namespace farsolve::client {
namespace {

// Of a smaller share too much lies in strips that it shares, and the workers would have to code that.
constexpr Index kFewestStrips = 4;

}  // namespace

StripUpload::StripUpload(Failover& cluster, const std::string& id, Json shape, Coding coding,
                         std::function<void(const std::string&)> on_waiting,
                         std::function<void(Bytes)> on_done)
    : cluster_(cluster),
      id_(id),
      shape_(std::move(shape)),
      matrix_{shape_.at("n"), parse_dtype(shape_.at("dtype").get<std::string>()).value()},
      memory_(upload_memory(matrix_.n * matrix_.row_size())),
      coding_(coding),
      observer_{.on_waiting = std::move(on_waiting)},
      on_done_(std::move(on_done)),
      uploader_(cluster, id, observer_),
      chooser_(cluster, matrix_, coding),
      slabs_(uploader_, id, coding) {}

bool StripUpload::may_take(Index strips) {
  if (strips == 0) return false;
  if (form_ == Form::unknown) {
    const bool may = chooser_.is_worth_trying(memory_ + memory_for_strips(matrix_));
    if (may) uploader_.open(shape_);
    form_ = may && uploader_.takes_slabs() ? Form::open : Form::raw;
  }
  if (form_ != Form::open) return form_ == Form::coded;
  return !uploader_.cut_sha256().empty() || coding_ == Coding::coded || strips >= kFewestStrips;
}

bool StripUpload::settle(Index strip, const std::function<Buffer()>& read, const codec::Entries* sample,
                         bool asks_all) {
  if (form_ != Form::open) return form_ == Form::coded;
  const auto choose = [&](const std::string& key, FormChooser& chooser) {
    const Buffer numbers = read();
    const codec::EntriesInMemory held(numbers.as<const double>(), matrix_.n, matrix_.dtype);
    std::optional<codec::Ordering> ordering = chooser.choose(held, sample ? *sample : held);
    return ordering ? codec::Cut(key, matrix_.dtype, std::move(*ordering)).encode() : "";
  };
  if (uploader_.cut_sha256().empty()) {
    if (const std::string own = choose(own_id(id_), chooser_); !own.empty()) slabs_.take_cut(own, false);
  }
  // The workers put slabs and raw parts together only once, so nobody can send those again after the commit.
  if (shape_.value("rereadable", false) && (slabs_.maker() || !uploader_.cut_sha256().empty()))
    shape_["rereadable"] = false, uploader_.open(shape_);
  const auto find_lost = [&] {
    FormChooser anyhow(cluster_, matrix_, Coding::coded);
    if (const std::string own = choose(uploader_.cut_key(), anyhow);
        to_hex(sha256(own)) == uploader_.cut_sha256())
      slabs_.take_cut(own, false);
  };
  if (!slabs_.agree_on_cut(false, find_lost) || !slabs_.maker()->cut().has_strips_of_parts())
    return form_ = Form::raw, false;
  const codec::Cut& cut = slabs_.maker()->cut();
  uploader_.learn_what_is_stored(asks_all ? std::nullopt : std::optional(cut.slab_at(strip, 0)));
  slabs_.begin(memory_, chooser_.cheapest(), [this, &cut](Index slab, bool was_sent) {
    was_sent_[cut.strip_of(slab)] |= was_sent;
    on_done_(cut.raw_size(slab));
  });
  return form_ = Form::coded, true;
}

UploadCounts StripUpload::counts() const {
  UploadCounts counts;
  for (const auto& [strip, was_sent] : was_sent_) {
    const auto [first, end] = rows_of_strip(matrix_, strip);
    const Index parts = ceil_div(end - first, matrix_.rows_per_part());
    counts.parts += parts, counts.sent += was_sent ? parts : 0;
  }
  return counts;
}

void StripUpload::compare(const Json& job) {
  if (is_coding()) uploader_.compare(job, slabs_.digests(), slabs_.cut_sha256());
}

void StripUpload::mark_stored(std::vector<bool>& parts) {
  if (!is_coding()) return;
  uploader_.resume();
  uploader_.learn_what_is_stored();
  const codec::Cut& cut = slabs_.maker()->cut();
  for (Index strip = 0; strip < cut.strips(); ++strip) {
    bool is_whole = true;
    for (Index band = 0; band < cut.bands(); ++band)
      is_whole &= uploader_.holds_any(cut.slab_at(strip, band));
    const auto [first, end] = rows_of_strip(matrix_, strip);
    for (Index row = first; is_whole && row < end; row += matrix_.rows_per_part())
      parts[row / matrix_.rows_per_part()] = true;
  }
}

}  // namespace farsolve::client
