#include "client/upload/uploader.hpp"

#include <thread>

#include "client/jobs.hpp"
#include "client/rows/files.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/model_file.hpp"
#include "core/api/compact.hpp"
#include "core/api/part_assembly.hpp"
#include "core/api/run.hpp"
#include "core/api/share.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

constexpr char kNumbers[] = "application/octet-stream";
// Once fewer parts than this are left, a worker that has died would hold up the whole job.
constexpr Index kLastFewParts = 4;
constexpr Index kModelPartsAtOnce = 8;
constexpr Bytes kUsualSlab = 2 * kMiB;

Buffer record_of(const Part& rows, std::string_view bytes) {
  const Index n = rows.source->cols();
  const Buffer record = Buffer::allocate(PieceRecord::kHeaderSize + std::ssize(bytes));
  std::ranges::copy(bytes, record.as<char>().begin() + PieceRecord::kHeaderSize);
  return PieceRecord::seal({rows.first / n, rows.count / n, StridedRange::consecutive(0, n)}, record).bytes();
}

bool is_plan_for(const Json& plan, const Json& shape) {
  const Json& part_bytes = plan.at("rhs_part_bytes");
  return (shape.contains("model") || plan.at("n") == shape.at("n")) && !plan.at("homes").empty() &&
         part_bytes.is_number_integer() && part_bytes >= kPageSize && part_bytes <= kMaxPartBytes;
}

// A worker may not have heard yet that this sender has joined a run whose others stay.
const char* leaving_query(const Json& plan, const std::string& run) {
  return is_issued_run(run) && plan.value("rereadable", Json()) == false ? "&rereadable=0" : "";
}

}  // namespace

PartDigests digests_of(const std::vector<Part>& parts) {
  PartDigests digests;
  for (const Part& part : parts) {
    if (!part.sha256.empty()) digests[part.index] = part.sha256;
  }
  return digests;
}

bool is_committed(const Json& job) { return job.at("input_sha256") != ""; }

Dtype matrix_dtype_in(const Json& document) {
  return parse_dtype(document.value("matrix_dtype", name_of(pb::FLOAT64))).value();
}

Error takes_no_more(const std::string& id) {
  return error(Code::conflict, "job {} takes no more rows: it has been committed, or has ended", id);
}

Error cancelled_early(const std::string& id) {
  return error(Code::failed, "job {} was cancelled before it was acknowledged", id);
}

bool is_unknown(const Error& problem) {
  return problem.code == Code::not_found && (problem.message.starts_with("There is no job") ||
                                             problem.message.starts_with("There is no upload"));
}

Uploader::Uploader(Failover& cluster, const std::string& id, const UploadObserver& observer)
    : cluster_(cluster), id_(id), path_(job_path(id)), observer_(observer) {}

void Uploader::open(const Json& shape) {
  plan_ = call_with_room({"PUT", path_, encode(shape)}).value();
  if (shape.contains("admit_only")) return;
  patience_ = cluster_.ride_out_outages();
  if (!is_plan_for(plan_, shape)) throw Failure(unexpected_reply());
  homes_ = std::make_shared<HomeChooser>(plan_, cut().count(), cut().size(0));
  observer_.on_created(plan_.at("job"));
  rhs_count_ = shape.value("rhs_count", Index(1));
  patch_rows_ = shape.value("patch_rows", Index(0)), patch_cols_ = shape.value("patch_cols", Index(0));
  has_scales_ = shape.value("scales", false);
  resumed_ = plan_.at("resumed").get<bool>();
  closed_ = !plan_.at("takes_parts").get<bool>();
  run_ = shape.at("run");
  met_other_numbers_ = sends_only_wanted_ = false;
  bands_ = 0;
  stored_.clear();
}

Result<std::string> Uploader::fetch_cut() {
  std::string bytes;
  Request request{"GET", path_ + "/cut?run=" + escape(run_)};
  request.sink = [&](Bytes offset, std::string_view piece) {
    if (offset + std::ssize(piece) > kMaxPartBytes) throw Failure(unexpected_reply());
    bytes.resize(offset), bytes += piece;
  };
  const Result<Json> reply = cluster_.call(request);
  return reply ? Result<std::string>(std::move(bytes)) : reply.error();
}

bool Uploader::put_cut(const std::string& bytes, const std::string& digest, const codec::Cut& cut) {
  const std::string target = fmt::format("{}/cut?run={}&n={}&dtype={}&sha256={}", path_, escape(run_),
                                         cut.n(), name_of(cut.dtype()), digest);
  const Result<Json> reply = call_with_room({"PUT", target, bytes, kNumbers});
  // It may have more slabs than a matrix may have. Any other cause will be told again for the raw parts.
  if (!reply && (reply.error().code == Code::conflict || reply.error().code == Code::invalid)) return false;
  plan_["cut_sha256"] = reply->at("cut_sha256");
  if (cut_sha256() != digest) return true;
  plan_.erase("whole_part_homes");
  plan_.update(reply.value());
  if (plan_.at("homes").empty()) throw Failure(unexpected_reply());
  homes_ = std::make_shared<HomeChooser>(plan_, cut.strips(), kUsualSlab);
  bands_ = cut.bands();
  homes_of_strips_.clear();
  return true;
}

void Uploader::leave_cut() {
  homes_ = std::make_shared<HomeChooser>(plan_, cut().count(), cut().size(0));
  bands_ = 0;
}

void Uploader::learn_what_is_stored(std::optional<Index> if_begun) {
  stored_.clear();
  if (closed_ || !resumed_) return;
  const std::string query = "?run=" + escape(run_) +
                            (if_begun ? fmt::format("&if_begun={}", *if_begun) : "") +
                            (bands_ > 0 ? "&cut=" + cut_sha256() : "");
  const Endpoint asked =
      if_begun ? endpoint(homes_->usual_home(*if_begun / std::max<Index>(bands_, 1))) : Endpoint{};
  const Json stored = cluster_.call({"GET", path_ + "/parts" + query}, asked).value();
  for (const std::string kind : {"matrix", "rhs", "patch"}) {
    for (const Json& part : stored.value(kind, Json::array()))
      stored_[{kind, part.at("part")}].insert(part.at("sha256"));
  }
}

bool Uploader::learn_what_is_wanted() { return sends_only_wanted_ = note_wanted(job()); }

bool Uploader::note_wanted(const Json& job) {
  const auto wanted = job.value("wanted_parts", std::set<Index>());
  return !wanted.empty() && std::exchange(wanted_, wanted) != wanted;
}

bool Uploader::needed(const Part& part) const {
  return !closed_ &&
         (sends_only_wanted_ ? part.kind == "matrix" && wanted_.contains(part.index) : !holds(part));
}

void Uploader::abort() { cluster_.call({"POST", path_ + "/abort?upload=" + escape(number())}).value(); }

Index Uploader::home_number(Index part) const {
  const Json& homes = plan_.at("homes");
  return homes.at(part % homes.size());
}

Endpoint Uploader::home_of(Index part) const { return endpoint(home_number(part)); }

Endpoint Uploader::endpoint(Index number) const {
  const Json& home = plan_.at("endpoints").at(std::size_t(number));
  return {home.at("name"), home.at("site"), home.at("address")};
}

// Whoever is handed a part that gets its parity at once calls every other worker. So a small matrix enters
// through few, which pass the parts on to their homes.
Endpoint Uploader::entrance_for(Index part, const Endpoint& home) const {
  constexpr Bytes kWorthAnEntrance = kMiB;
  const Index entrances = ceil_div(cut().n * cut().row_size(), kWorthAnEntrance);
  const Index homes = std::min(std::ssize(plan_.at("endpoints")), cut().count());
  const bool has_one_copy = !plan_.value("room_of_sites", Json::object()).empty();
  if (has_one_copy || entrances >= homes) return home;
  return entrances == 1 ? Endpoint{} : home_of(Index(checksum(id_) % homes) + part % entrances);
}

Endpoint Uploader::share_home_of(Index part) const {
  const Json& homes = plan_.at("share_homes");
  return homes.empty() ? home_of(part) : Endpoint{homes.at(part % homes.size()), {}, {}};
}

std::vector<Part> Uploader::matrix_parts(const RowSource& rows, Index first_row) const {
  const MatrixParts cut{rows.cols(), rows.dtype()};
  const Index end_row = first_row + rows.rows();
  std::vector<Part> parts;
  for (Index p = first_row / cut.rows_per_part(); cut.first_row(p) < end_row; ++p) {
    const Index first = std::max(first_row, cut.first_row(p));
    const Index count = std::min(end_row, cut.first_row(p + 1)) - first;
    parts.push_back(
        {"matrix", p, cut.dtype, &rows, first_row, first * cut.n, count * cut.n, count < cut.rows(p)});
  }
  return parts;
}

std::vector<Part> Uploader::rhs_parts(const RowSource& rhs) const {
  const Index each = plan_.at("rhs_part_bytes").get<Bytes>() / entry_bytes(rhs.dtype());
  const Index all = rhs.rows() * rhs.cols();
  std::vector<Part> parts;
  for (Index p = 0; p * each < all; ++p)
    parts.push_back({"rhs", p, rhs.dtype(), &rhs, 0, p * each, std::min(each, all - p * each)});
  return parts;
}

void Uploader::send(std::span<Part> parts, Bytes memory, const Fingerprint* fingerprint, Bytes before) {
  PartReader reader({parts, memory, [this](const Part& part) { return needed(part); }, fingerprint});
  Bytes total = before;
  for (const Part& part : parts) total += part.size();
  Bytes done = total;
  for (const Part* part : reader.parts()) done -= part->size();
  const Index count = std::ssize(reader.parts());
  Index left = count;
  std::mutex counting;
  is_ending_ = false;
  in_parallel(count, reader.takers(), [&](Index i) {
    Part& part = *reader.parts()[i];
    if (part.is_piece) {
      const Buffer record = record_of(part, reader.take(i).bytes.view());
      send_pieces(record);
    } else if (part.source->access() == RowSource::Access::any_order) {
      put(part, reader.take(i), [&] { return reader.read_again(part); });
    } else {
      put(part, reader.take(i), nullptr);
    }
    std::string().swap(part.waypoints);
    const std::lock_guard lock(counting);
    note_progress(done += part.size(), total, --left);
  });
  is_ending_ = false;
  reader.finish();
}

void Uploader::note_progress(Bytes done, Bytes total, Index left) {
  const std::lock_guard lock(observer_mutex_);
  is_ending_ = left < kLastFewParts && is_private_run(run_);
  // The senders of a shared run would have to give way together.
  if (!sharer_ && left > 0 && is_private_run(run_)) sharer_.emplace(cluster_, left);
  left > 0 && sharer_ ? sharer_->note_left(left) : sharer_.reset();
  if (const bool gives_way = sharer_ && sharer_->gives_way();
      gives_way && !std::exchange(has_given_way_, true))
    observer_.on_waiting("another upload on your line goes first");
  observer_.on_progress(done, total);
}

bool Uploader::holds(const Part& part) const {
  const auto digests = stored_.find({part.kind, part.index});
  return digests != stored_.end() && digests->second.contains(part.sha256);
}

void Uploader::send(const Part& part, const Body& body) { put(part, body, nullptr); }

void Uploader::refuse_other_numbers(const Part& part) {
  if (stops_at_other_numbers_ && part.kind == "matrix" && holds_any(part.index) &&
      plan_.at("job").at("state") == "uploading") {
    met_other_numbers_ = true;
    throw Failure(
        error(Code::conflict, "other numbers are being uploaded as job {}; choose another id", id_));
  }
}

// A strip's slabs follow the first, wherever that has gone.
HomeChooser::Ticket Uploader::ticket_for(Index part) {
  if (bands_ == 0) return homes_->take(part);
  const Index strip = part / bands_;
  std::unique_lock lock(strips_mutex_);
  if (homes_of_strips_.contains(strip)) return homes_->follow(homes_of_strips_[strip]);
  lock.unlock();
  const HomeChooser::Ticket own = homes_->take(strip);
  lock.lock();
  const Index home = homes_of_strips_.try_emplace(strip, own.home).first->second;
  if (home == own.home) return own;
  homes_->give_back(own, false);
  return homes_->follow(home);
}

void Uploader::put(const Part& part, Body body, const std::function<Body()>& read_again) {
  if (!needed(part)) return;
  refuse_other_numbers(part);
  bool stored = false;
  const bool is_slab = part.kind == "matrix" && bands_ > 0;
  const auto ticket = part.kind != "matrix" ? std::nullopt : std::optional(ticket_for(part.index));
  const std::shared_ptr<void> on_exit(nullptr, [&, homes = homes_](void*) {
    if (ticket) homes->give_back(*ticket, stored);
  });
  // Whoever takes a part of b makes its parity, so a large b goes to many.
  Endpoint home = ticket ? endpoint(ticket->home) : part.index > 0 ? home_of(part.index) : Endpoint{};
  // Or the small patches of a chain would all lie on the same few workers.
  if (part.kind == "patch") home = home_of(part.index + Index(checksum(id_) % kMaxOrder));
  Request request{.method = "PUT", .content_type = kNumbers, .lent_size = body.bytes.size()};
  const std::string digests =
      (is_slab ? fmt::format("{}&cut={}&sum={}", part.sha256_of_slab, cut_sha256(), part.sha256)
               : part.sha256 + body.query()) +
      (part.waypoints.empty() ? "" : "&waypoints=" + to_hex(part.waypoints));
  request.target_at = [&](const std::string& keeper) {
    const auto detail = part.kind == "rhs" ? fmt::format("rhs_count={}&scales={:d}", rhs_count_, has_scales_)
                        : part.kind == "patch"
                            ? fmt::format("patch_rows={}&patch_cols={}", patch_rows_, patch_cols_)
                            : "home=" + escape(keeper) + leaving_query(plan_, run_);
    return fmt::format("{}/{}/{}?run={}&n={}&dtype={}&{}&sha256={}", path_, is_slab ? "slabs" : part.kind,
                       part.index, escape(run_), cut().n, name_of(part.dtype), detail, digests);
  };
  request.target = request.target_at(home.name);
  request.is_urgent = [this] { return is_ending_.load(); };
  const bool can_let_go = read_again && request.is_heavy() && !home.name.empty();
  if (can_let_go) silent_homes_.await(home.name, [&] { body = {}; });
  std::shared_ptr<void> waiting;
  request.lend_body = [&] {
    waiting = nullptr;
    const Buffer bytes =
        !read_again ? body.bytes : (body.bytes.empty() ? read_again() : std::exchange(body, {})).bytes;
    if (can_let_go) waiting = silent_homes_.note_waiting(home.name);
    return bytes;
  };
  request.on_asked_for = [&] { waiting = nullptr; };
  sent_ += stored =
      call_while_open(request, ticket && !is_slab ? entrance_for(part.index, home) : home).has_value();
}

void Uploader::send_pieces(const Buffer& all) {
  std::vector<PieceRecord> records = PieceRecord::split(all, cut());
  const Endpoint home = home_of(records.front().piece().part(cut()));
  const std::string query = fmt::format("?run={}&n={}&dtype={}{}", escape(run_), cut().n,
                                        name_of(cut().dtype), leaving_query(plan_, run_));
  Index count = std::ssize(records);
  Buffer body = all;
  if (resumed_) {
    std::string headers;
    for (const PieceRecord& record : records) headers += record.bytes().view().substr(0, record.kHeaderSize);
    const auto reply = call_while_open({"POST", path_ + "/pieces/missing" + query, headers, kNumbers}, home);
    std::vector<PieceRecord> missing;
    for (const std::size_t i : reply ? reply->at("missing") : Json::array()) {
      if (i >= records.size() || missing.size() == records.size()) throw Failure(unexpected_reply());
      missing.push_back(records[i]);
    }
    if (std::ssize(missing) < count) count = std::ssize(missing), body = PieceRecord::join(missing);
  }
  const std::optional<Buffer> compacted = compact(body.view());
  const Body sent = compacted ? Body{*compacted, body.size()} : Body{body};
  if (count > 0 &&
      call_while_open({"PUT", path_ + "/pieces" + query + sent.query(), sent.bytes.view(), kNumbers}, home))
    sent_ += count;
  const std::lock_guard lock(pieces_mutex_);
  for (const PieceRecord& record : records)
    piece_headers_ += record.bytes().view().substr(0, record.kHeaderSize);
}

void Uploader::send_model(const ModelFile& model) {
  const auto missing = plan_.at("model_parts_missing").get<std::vector<std::size_t>>();
  Bytes done = 0, total = 0;
  for (const std::size_t part : missing) {
    if (part >= model.digests().size()) throw Failure(unexpected_reply());
    total += std::ssize(model.part(part));
  }
  in_parallel(std::ssize(missing), kModelPartsAtOnce, [&](Index k) {
    const std::string_view bytes = model.part(missing[k]);
    call_while_open(
        {"PUT", fmt::format("{}/model/{}?sha256={}", path_, missing[k], model.digests()[missing[k]]), bytes,
         kNumbers},
        {});
    const std::lock_guard lock(observer_mutex_);
    observer_.on_progress(done += std::ssize(bytes), total);
  });
}

std::vector<std::string> Uploader::share(const PartDigests& whole) const {
  return share_documents(run_, cut(), whole, piece_headers_);
}

bool Uploader::is_whole_matrix(const PartDigests& whole) const {
  auto pieces = pieces_by_part(piece_headers_, cut());
  std::erase_if(pieces, [&](const auto& of_part) { return whole.contains(of_part.first); });
  if (std::ssize(whole) + std::ssize(pieces) < cut().count()) return false;
  return std::ranges::all_of(pieces, [&](const auto& of_part) {
    PartAssembly outline(cut(), of_part.first, PartAssembly::Of::geometry);
    for (const PieceRecord& header : of_part.second) outline.add(header.piece());
    return outline.gaps().empty();
  });
}

Json Uploader::finish() {
  const Json job = cluster_.call({"POST", path_ + "/compare", share_documents(run_, cut()).front()}).value();
  if (!is_committed(job)) finished_in_ = !closed_ && job.at("upload") == number() ? number() : "";
  return job;
}

bool Uploader::went_into(const Json& job) const {
  return job.at("upload") == finished_in_ && job.at("assembled") == true;
}

void Uploader::compare(const Json& job, const PartDigests& whole, const std::string& of_cut) {
  const std::string target = path_ + "/compare?input=" + escape(job.at("input_sha256").get<std::string>()) +
                             (of_cut.empty() ? "" : "&cut=" + of_cut);
  for (const std::string& document : share(whole)) {
    const auto reply = cluster_.call({"POST", target, document});
    if (!reply && reply.error().code == Code::conflict) {
      throw Failure(error(Code::conflict,
                          "the id {} is taken by a job with different data: it has other rows than these, or "
                          "they can no longer be compared; choose another",
                          id_));
    }
    reply.value();
  }
  found_in_ = job.at("input_sha256");
}

void Uploader::confirm(const Json& job, const PartDigests& whole) {
  if (!went_into(job) && (!is_committed(job) || job.at("input_sha256") != found_in_)) compare(job, whole);
}

std::vector<std::string> Uploader::matrix_of(const Json& job) {
  const std::string input = escape(job.at("input_sha256").get<std::string>());
  const auto reply = cluster_.call({"GET", path_ + "/acknowledgement?parts=1&input=" + input});
  return reply->value("matrix_parts", std::vector<std::string>());
}

std::vector<std::string> Uploader::await_assembly() {
  while (!closed_) {
    const auto reply = call_with_room({"POST", path_ + "/assemble?run=" + escape(run_)});
    if (!reply && reply.error().code == Code::invalid)
      throw Failure({Code::incomplete, reply.error().message});
    if (reply->at("parts_left") == 0) return reply->value("matrix_parts", std::vector<std::string>());
    const std::lock_guard lock(observer_mutex_);
    observer_.on_waiting("the workers are putting the matrix together");
  }
  return {};
}

Result<Json> Uploader::commit(const Json& submission) {
  return call_with_room({"POST", path_ + "/commit", encode(submission)});
}

std::optional<Json> Uploader::call_while_open(const Request& request, const Endpoint& home) {
  if (closed_) return {};
  const auto reply = call_with_room(request, home);
  if (reply || reply.error().code != Code::conflict) return reply.value();
  closed_ = true;
  return {};
}

// Waits for as long as the disks are short.
Result<Json> Uploader::call_with_room(const Request& request, const Endpoint& preferred) {
  for (;; std::this_thread::sleep_for(Seconds(2))) {
    auto reply = cluster_.call(request, preferred);
    if (reply || reply.error().code != Code::no_space) return reply;
    const std::lock_guard lock(observer_mutex_);
    observer_.on_waiting(reply.error().message);
  }
}

}  // namespace farsolve::client
