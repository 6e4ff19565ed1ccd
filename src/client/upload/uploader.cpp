#include "client/upload/uploader.hpp"

#include <thread>

#include "client/jobs.hpp"
#include "client/rows/files.hpp"
#include "client/rows/parallel.hpp"
#include "core/api/part_assembly.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

constexpr char kNumbers[] = "application/octet-stream";
// A part needs memory only until it is sent, and then waits longer than that for its copies to be stored.
constexpr Index kPartsPerBuffer = 3;
constexpr Index kMostPartsDeclaredAtOnce = 8192;
constexpr Index kMostPartsComparedAtOnce = 16;  // a worker reads each before it answers
constexpr Seconds kAcknowledgementPatience{60}, kAcknowledgementPoll{0.2};

// Throws unless every entry is finite.
Buffer read_part(const Part& part, ScratchPool& pool) {
  const ScratchPool::Loan scratch = pool.borrow();
  const Index cols = part.source->cols(), width = numbers_per_entry(part.dtype);
  const Index skipped = part.first % cols;  // a part of b may begin and end inside a row
  scratch->resize(ceil_div(skipped + part.count, cols) * cols * width);
  part.source->read(part.first / cols - part.first_row, *scratch);
  const auto numbers = std::span(*scratch).subspan(skipped * width, part.count * width);
  check_finite(part.kind == "rhs" ? "b" : "A", cols, part.first, numbers, part.dtype).value();
  return {{scratch, reinterpret_cast<std::byte*>(numbers.data())}, part.size()};
}

Buffer record_of(const Part& rows, std::string_view bytes) {
  const Index n = rows.source->cols();
  const Buffer record = Buffer::allocate(PieceRecord::kHeaderSize + std::ssize(bytes));
  std::ranges::copy(bytes, record.as<char>().begin() + PieceRecord::kHeaderSize);
  return PieceRecord::seal({rows.first / n, rows.count / n, StridedRange::consecutive(0, n)}, record).bytes();
}

using PiecesByPart = std::map<Index, std::vector<PieceRecord>>;

bool cover_their_parts(const PiecesByPart& pieces, const MatrixParts& cut) {
  return std::ranges::all_of(pieces, [&](const auto& of_part) {
    PartAssembly outline(cut, of_part.first, PartAssembly::Of::geometry);
    for (const PieceRecord& header : of_part.second) outline.add(header.piece());
    return outline.gaps().empty();
  });
}

bool is_plan_for(const Json& plan, const Json& shape) {
  const Json& part_bytes = plan.at("rhs_part_bytes");
  return plan.at("n") == shape.at("n") && !plan.at("homes").empty() && part_bytes.is_number_integer() &&
         part_bytes >= kPageSize && part_bytes <= kMaxPartBytes;
}

}  // namespace

Dtype matrix_dtype_in(const Json& document) {
  return parse_dtype(document.value("matrix_dtype", name_of(pb::FLOAT64))).value();
}

Error takes_no_more(const std::string& id) {
  return error(Code::conflict, "job {} takes no more rows: it has been committed, or has ended", id);
}

Uploader::Uploader(Failover& cluster, const std::string& id, const UploadObserver& observer)
    : cluster_(cluster), path_(job_path(id)), observer_(observer) {}

void Uploader::open(const Json& shape) {
  plan_ = call_with_room({"PUT", path_, encode(shape)}).value();
  if (shape.contains("tentative") && plan_.value("only_admitted", false)) return;
  if (!is_plan_for(plan_, shape)) throw Failure(unexpected_reply());
  observer_.on_created(plan_.at("job"));
  rhs_count_ = shape.value("rhs_count", Index(1));
  has_scales_ = shape.value("scales", false);
  resumed_ = plan_.at("resumed").get<bool>();
  closed_ = !plan_.value("takes_parts", plan_.at("job").at("state") == "uploading");
}

void Uploader::open(const Json& shape, const std::function<void()>& first_pass) {
  if (!first_pass) return open(shape);
  Json tentative = shape;
  tentative["tentative"] = true;
  open(tentative);
  const Instant began = std::chrono::steady_clock::now();
  first_pass();
  // Meanwhile the upload may have expired, or lost its room.
  if (std::chrono::steady_clock::now() - began > Seconds(1) || plan_.value("only_admitted", false))
    open(shape);
}

void Uploader::learn_what_is_stored(std::optional<Index> if_begun) {
  if_begun ? list_parts(fmt::format("?if_begun={}", *if_begun), home_of(*if_begun)) : list_parts("", {});
  declared_.clear();
}

void Uploader::learn_what_is_declared() { list_parts("?undeclared=1", {}); }

void Uploader::list_parts(const std::string& query, const Endpoint& preferred) {
  stored_.clear(), declared_.clear();
  if (closed_ || !resumed_) return;
  const Json stored = cluster_.call({"GET", path_ + "/parts" + query}, preferred).value();
  for (const Json& part : stored.at("matrix")) {
    if (!part.value("undeclared", false)) declared_.insert(part.at("part").get<Index>());
  }
  for (const std::string kind : {"matrix", "rhs"}) {
    for (const Json& part : stored.at(kind)) stored_[{kind, part.at("part")}].insert(part.at("sha256"));
  }
}

Index Uploader::home_number(Index part) const {
  const Json& homes = plan_.at("homes");
  return homes.at(part % homes.size());
}

Endpoint Uploader::home_of(Index part) const {
  const Json& home = plan_.at("endpoints").at(std::size_t(home_number(part)));
  return {home.at("name"), home.at("site"), home.at("address")};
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

void Uploader::send(std::vector<Part>& parts, Bytes memory) {
  Bytes total = 0, done = 0, largest = 1;
  std::vector<Part*> order;
  for (Part& part : parts)
    total += part.size(), largest = std::max(largest, part.size()), order.push_back(&part);
  const bool in_order = std::ranges::any_of(
      parts, [](const Part& part) { return part.source->access() != RowSource::Access::any_order; });
  if (!in_order) std::ranges::stable_partition(order, &Part::is_piece);  // they have the longer way to go
  std::mutex turn;
  Index next = 0;
  ScratchPool pool(threads_within_memory(largest, memory));
  in_parallel(std::ssize(order), threads_within_memory(largest, kPartsPerBuffer * memory), [&](Index i) {
    Buffer held;  // until the part is stored, since another try could not read it again
    if (in_order) {
      const std::lock_guard lock(turn);
      i = std::exchange(next, std::ssize(order));  // a read that fails is the last
      if (i == std::ssize(order)) return;
      if (order[i]->sha256.empty() || needed(*order[i])) held = read_part(*order[i], pool);
      next = i + 1;
    }
    read_and_send(*order[i], pool, held);
    const std::lock_guard lock(observer_mutex_);
    observer_.on_progress(done += order[i]->size(), total);
  });
}

bool Uploader::holds(const Part& part) const {
  const auto digests = stored_.find({part.kind, part.index});
  return digests != stored_.end() && digests->second.contains(part.sha256);
}

void Uploader::read_and_send(Part& part, ScratchPool& pool, const Buffer& held) {
  if (!part.sha256.empty() && !needed(part)) return;
  const auto read = [&] { return held.empty() ? read_part(part, pool) : held; };
  Buffer bytes = read();
  if (part.is_piece) return send_pieces(record_of(part, bytes.view()));
  part.sha256 = to_hex(sha256(bytes.view()));
  const auto lend = [&] { return bytes.empty() ? read() : std::exchange(bytes, {}); };
  put(part, {.lend_body = lend, .lent_size = part.size()});
}

void Uploader::send(Part& part, std::string_view bytes) {
  part.sha256 = to_hex(sha256(bytes));
  put(part, {.body = bytes});
}

// `request` comes with only its body.
void Uploader::put(const Part& part, Request request) {
  if (!needed(part)) return;
  const Endpoint home = part.kind == "rhs" ? Endpoint{} : home_of(part.index);
  const auto detail = part.kind == "rhs" ? fmt::format("rhs_count={}&scales={:d}", rhs_count_, has_scales_)
                                         : fmt::format("declare=0&home_site={}", escape(home.site));
  request.method = "PUT";
  request.content_type = kNumbers;
  request.target = fmt::format("{}/{}/{}?n={}&dtype={}&{}&sha256={}", path_, part.kind, part.index, cut().n,
                               name_of(part.dtype), detail, part.sha256);
  sent_ += call_while_open(request, home).has_value();
}

void Uploader::send_pieces(const Buffer& all) {
  std::vector<PieceRecord> records = PieceRecord::split(all, cut());
  const Endpoint home = home_of(records.front().piece().part(cut()));
  const std::string query = fmt::format("?n={}&dtype={}", cut().n, name_of(cut().dtype));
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
  if (count > 0 &&
      call_while_open({"PUT", path_ + "/pieces" + query + "&declare=0", body.view(), kNumbers}, home))
    sent_ += count;
  const std::lock_guard lock(pieces_mutex_);
  for (const PieceRecord& record : records) pieces_.add(record);
}

std::vector<Json> Uploader::declarations(const PartDigests& digests, std::string_view pieces) const {
  std::vector<Json> documents;
  for (auto whole = digests.begin(); whole != digests.end() || !pieces.empty();) {
    Json& document = documents.emplace_back(Json{{"n", cut().n}, {"dtype", name_of(cut().dtype)}});
    for (Index i = 0; i < kMostPartsDeclaredAtOnce && !pieces.empty(); ++i) {
      document["piece_headers"].push_back(to_hex(pieces.substr(0, PieceRecord::kHeaderSize)));
      pieces.remove_prefix(PieceRecord::kHeaderSize);
    }
    for (Index i = 0; i < kMostPartsDeclaredAtOnce && whole != digests.end(); ++i, ++whole)
      document["parts"].push_back(whole->first), document["sha256"].push_back(whole->second);
  }
  return documents;
}

// Also if the job takes no more. The service then learns whether a commit may mean other numbers than the
// job's.
void Uploader::declare(const PartDigests& digests) {
  const std::string_view pieces = std::string_view(pieces_.piece_headers).substr(declared_size_);
  for (const Json& document : declarations(digests, pieces)) {
    const auto reply = call_with_room({"POST", path_ + "/declare", encode(document)});
    if (!reply && reply.error().code == Code::conflict) {
      closed_ = was_refused_ = true;
      break;
    }
    reply.value();
  }
  declared_size_ = pieces_.piece_headers.size();
}

void Uploader::confirm(Failover& cluster, const PartDigests& digests) const {
  for (Json& document : declarations(digests, pieces_.piece_headers)) {
    if (!was_refused_) document["created_at_s"] = job().at("created_at_s");
    const auto reply = cluster.call({"POST", path_ + "/declare", encode(document)});
    if (!reply && reply.error().code == Code::conflict) {
      throw Failure(
          error(Code::conflict,
                "job {} was acknowledged with other rows than these, or they can no longer be compared",
                job().at("id").get<std::string>()));
    }
    reply.value();
  }
}

Assembly Uploader::await_assembly() {
  while (!closed_) {
    const auto reply = call_with_room({"POST", path_ + "/assemble"});
    if (!reply && reply.error().code == Code::not_found)
      break;  // the job or, if old, the route: see the commit
    if (!reply && reply.error().code == Code::invalid)
      throw Failure({Code::incomplete, reply.error().message});
    if (reply->at("parts_left") == 0)
      return {reply->value("matrix_parts", std::vector<std::string>()), reply->value("assembly", Index(0))};
    const std::lock_guard lock(observer_mutex_);
    observer_.on_waiting("the workers are putting the matrix together");
  }
  return {};
}

PartDigests Uploader::assemble_own_pieces(const PartDigests& whole) {
  PiecesByPart left;
  for (const PieceRecord& header : pieces_.pieces(cut())) left[header.piece().part(cut())].push_back(header);
  const auto is_whole_too = [&](const auto& of_part) { return whole.contains(of_part.first); };
  if (std::ssize(left) + std::ssize(whole) != cut().count() || std::ranges::any_of(left, is_whole_too) ||
      !cover_their_parts(left, cut()))
    return {};
  PartDigests made;
  while (!left.empty()) {
    Json document = {{"n", cut().n}, {"dtype", name_of(cut().dtype)}, {"piece_headers", Json::array()}};
    for (const auto& [part, headers] : left) {
      if (std::ssize(document["piece_headers"]) >= kMostPartsDeclaredAtOnce) break;
      for (const PieceRecord& header : headers)
        document["piece_headers"].push_back(to_hex(header.bytes().view()));
    }
    const Json reply = call_with_room({"POST", path_ + "/assemble", encode(document)}).value();
    if (!reply.contains("parts")) return {};  // an earlier release
    for (std::size_t i = 0; i < reply.at("parts").size(); ++i) {
      const Index part = reply.at("parts").at(i);
      if (left.erase(part) == 0) throw Failure(unexpected_reply());
      made[part] = reply.at("sha256").at(i);
    }
  }
  return made;
}

// Until the acknowledgement, the id may yet go to another matrix.
std::vector<std::string> Uploader::acknowledged_matrix() {
  const Instant deadline = Instant(std::chrono::steady_clock::now()) + kAcknowledgementPatience;
  for (;; std::this_thread::sleep_for(kAcknowledgementPoll)) {
    const Json job = cluster_.call({"GET", path_}).value();
    if (job.value("acknowledged", true)) break;
    if (job.value("takes_parts", false) || job.at("state") == "cancelled") return {};
    if (std::chrono::steady_clock::now() > deadline) {
      throw Failure(error(Code::unavailable, "job {} has been committed, and is not acknowledged yet",
                          job.at("id").get<std::string>()));
    }
  }
  const Json reply = cluster_.call({"GET", path_ + "/acknowledgement?parts=1"}).value();
  return reply.value("matrix_parts", std::vector<std::string>());
}

PartDigests Uploader::compare_with_job(const PartDigests& whole) {
  PiecesByPart pieces;
  for (const PieceRecord& header : pieces_.pieces(cut()))
    pieces[header.piece().part(cut())].push_back(header);
  PiecesByPart needed = pieces;
  for (Index part = 0; part < cut().count(); ++part) {
    if (whole.contains(part)) needed.erase(part);
    if (!whole.contains(part) && !needed.contains(part)) return {};
  }
  if (!cover_their_parts(needed, cut())) return {};

  PartDigests of_job;
  for (const std::string& digest : acknowledged_matrix()) of_job.emplace(std::ssize(of_job), digest);
  if (std::ssize(of_job) != cut().count() || !std::ranges::includes(of_job, whole)) return {};
  for (auto next = pieces.begin(); next != pieces.end();) {
    Declaration some;
    for (Index i = 0; i < kMostPartsComparedAtOnce && next != pieces.end(); ++i, ++next) {
      for (const PieceRecord& header : next->second) some.add(header);
    }
    for (Json& document : declarations({}, some.piece_headers)) {
      // That of no upload: every piece is then compared, and none agrees with a part that is gone.
      document["created_at_s"] = -1;
      cluster_.call({"POST", path_ + "/declare", encode(document)}).value();
    }
  }
  declared_size_ = pieces_.piece_headers.size();
  return of_job;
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
