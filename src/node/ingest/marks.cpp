#include "node/ingest/marks.hpp"

#include "core/validation.hpp"

namespace farsolve::node {
namespace {

// A mark is its bucket's name, one byte for the length of what it says, and that, padded to this size. The
// store takes only blocks of one size for versions of each other.
constexpr std::size_t kSaidSize = 80;

}  // namespace

Mark::Mark(const std::string& job_id, std::uint64_t upload, Kind kind, const pb::Upload& says)
    : job_id_(job_id) {
  const std::string bucket = bucket_name("mark", job_id, upload);
  std::string said = says.SerializeAsString();
  require(said.size() < kSaidSize, "a mark says little");
  said.insert(0, 1, char(said.size())), said.resize(kSaidSize);
  bytes_ = Buffer::copy_of(bucket + said);
  block_ = {bucket, Index(kind), sha256(bytes_.view())};
}

Mark Mark::aborted(const std::string& job_id, std::uint64_t upload) {
  return {job_id, upload, Kind::aborted};
}

Mark Mark::contradicted(const std::string& job_id, std::uint64_t upload) {
  return {job_id, upload, Kind::contradicted};
}

Mark Mark::cut(const std::string& job_id, std::uint64_t upload, const pb::Coding& coding) {
  pb::Upload says;
  pb::Coding& cut = *says.mutable_coding();
  cut.set_cut_sha256(coding.cut_sha256()), cut.set_cut_size(coding.cut_size());
  cut.set_strips(coding.strips()), cut.set_bands(coding.bands());
  return {job_id, upload, Kind::cut, says};
}

Mark Mark::rounding(const std::string& job_id, std::uint64_t upload, double rounding) {
  pb::Upload says;
  says.set_rounding(rounding);
  return {job_id, upload, Kind::rounding, says};
}

// An upload is also aborted to free full disks.
void Mark::put(store::Store& store) const {
  const Status stored = store.for_whole_cluster([&] {
    store.put(block_, bytes_, {}, {}, store::Redundancy::full, store::Precedence::may_free_nothing).value();
  });
  if (stored) return;
  throw Failure(error(Code::unavailable, "the upload of job {} cannot be marked yet: {}", job_id_,
                      stored.error().message));
}

bool Mark::is_here(const store::Store& store) const {
  return store.has_piece_of(block_.bucket, block_.index) && !has_rival_here(store);
}

bool Mark::has_rival_here(const store::Store& store) const {
  return store.has_other_version(block_, bytes_.size());
}

Marks find_marks(store::Store& store, const std::string& job_id, std::uint64_t upload) {
  Marks marks;
  auto holdings = store.quorum_inventory(bucket_name("mark", job_id, upload), {}).value();
  for (store::Holding& holding : holdings) {
    const auto kind = Mark::Kind(holding.id.index);
    marks.aborted |= kind == Mark::Kind::aborted;
    marks.contradicted |= kind == Mark::Kind::contradicted;
    if (kind == Mark::Kind::cut || kind == Mark::Kind::rounding) marks.statements.push_back(holding.id);
  }
  return marks;
}

pb::Upload read_statement(store::Store& store, const store::BlockId& statement) {
  const Result<Buffer> bytes = store.get(statement);
  if (!bytes) throw Failure({Code::unavailable, bytes.error().message});
  pb::Upload says;
  validate(bytes->view().size() == statement.bucket.size() + kSaidSize, "a mark has its size");
  const std::string_view said = bytes->view().substr(statement.bucket.size());
  validate(says.ParseFromString(std::string(said.substr(1, std::uint8_t(said[0])))), "a mark says something");
  return says;
}

}  // namespace farsolve::node
