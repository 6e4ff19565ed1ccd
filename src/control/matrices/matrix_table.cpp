#include "control/matrices/matrix_table.hpp"

#include "control/etcd/keys.hpp"
#include "control/etcd/pages.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr Folder kMatrices{"matrix/"};
constexpr std::string_view kRecord = "record", kUse = "use/", kUsed = "used", kEvicted = "evicted/",
                           kUnreadable = "unreadable/";
constexpr Index kEntriesPerPage = 1000, kEntriesAtAGlance = 128;
constexpr std::size_t kErasuresAtOnce = 90;

std::string key_of(const std::string& id, std::string_view name) {
  return kMatrices.key(to_hex(id) + "/").append(name);
}

std::vector<Transaction::Condition> is_unchanged(const std::string& id, const SeenMatrix& seen) {
  return {{record_key(id), seen.record_revision}, {key_of(id, kUsed), seen.uses_revision}};
}

std::string id_in(const Entry& entry) {
  const std::string path = kMatrices.name(entry);
  return from_hex(path.substr(0, path.find('/'))).value();
}

void take(const Entry& entry, SeenMatrix& matrix) {
  const std::string path = kMatrices.name(entry), name = path.substr(path.find('/') + 1);
  if (name == kRecord) matrix.record = decode<pb::Matrix>(entry), matrix.record_revision = entry.modified;
  if (name == kUsed) matrix.uses_revision = entry.modified;
  if (name.starts_with(kUse)) matrix.uses[name.substr(kUse.size())] = decode<pb::MatrixUse>(entry);
  if (std::uint64_t patch = 0; name.starts_with(kEvicted) || name.starts_with(kUnreadable)) {
    std::from_chars(name.data() + name.find('/') + 1, name.data() + name.size(), patch);
    (name.starts_with(kEvicted) ? matrix.evicted_patches : matrix.unreadable_patches).insert(patch);
  }
}

}  // namespace

KeyRange keys_of_matrix(const std::string& id) { return KeyRange::under(key_of(id, "")); }

Read some_of_matrix(const std::string& id) { return {keys_of_matrix(id), kEntriesAtAGlance}; }

std::string record_key(const std::string& id) { return key_of(id, kRecord); }

std::string eviction_key(const std::string& id, std::uint64_t patch) {
  return key_of(id, kEvicted) + std::to_string(patch);
}

std::string gap_key(const std::string& id, std::uint64_t patch) {
  return key_of(id, kUnreadable) + std::to_string(patch);
}

std::string use_key(const std::string& id, const std::string& job_id) { return key_of(id, kUse) + job_id; }

void put_use(const std::string& id, const std::string& job_id, const pb::MatrixUse& use,
             Transaction& transaction) {
  transaction.puts.push_back({use_key(id, job_id), encode(use)});
  transaction.puts.push_back({key_of(id, kUsed), ""});
}

SeenMatrix matrix_in(const std::vector<Entry>& entries, const Entry& served_at) {
  SeenMatrix matrix;
  matrix.served_at_s = served_at_in(served_at);
  for (const Entry& entry : entries) take(entry, matrix);
  return matrix;
}

SeenMatrix MatrixTable::get(const std::string& id) {
  const Outcome seen = etcd_
                           .commit({.reads = {{KeyRange::only(kMatricesAgreeKey)},
                                              {keys_of_matrix(id)},
                                              {KeyRange::only(kServedAtKey)}}})
                           .value();
  if (seen.single(0).value != kMatricesAgree)
    throw Failure(error(Code::unavailable, "the record of the matrix of job {} is being restored", id));
  return matrix_in(seen.reads[1], seen.single(2));
}

SeenMatrix MatrixTable::peek(const std::string& id) {
  const Read own = is_model_id(id) ? some_of_matrix(id) : Read{keys_of_matrix(id)};
  const Outcome seen = etcd_.peek({own, {KeyRange::only(kServedAtKey)}}).value();
  return matrix_in(seen.reads[0], seen.single(1));
}

std::map<std::string, SeenMatrix> MatrixTable::list() {
  // It is read first, since the pins are made longer before it moves on.
  const auto served_at_s = served_at();
  std::map<std::string, SeenMatrix> all;
  for (const Entry& entry : read_in_pages(etcd_, kMatrices.all(), kEntriesPerPage)) {
    take(entry, all[id_in(entry)]);
  }
  for (auto& [id, matrix] : all) matrix.served_at_s = served_at_s;
  return all;
}

// The keys are in the order of the ids.
std::map<std::string, SeenMatrix> MatrixTable::list(const std::set<std::string>& ids) {
  std::map<std::string, SeenMatrix> found;
  if (ids.empty()) return found;
  const auto served_at_s = served_at();
  for (const std::string& id : ids) found[id].served_at_s = served_at_s;
  KeyRange left{"", keys_of_matrix(*ids.rbegin()).end};
  for (auto next = ids.begin(); next != ids.end();) {
    left.begin = std::max(left.begin, keys_of_matrix(*next).begin);
    const Outcome seen = etcd_.commit({.reads = {{left, kEntriesPerPage}}}).value();
    const std::vector<Entry>& page = seen.reads[0];
    for (const Entry& entry : page) {
      if (const auto matrix = found.find(id_in(entry)); matrix != found.end()) take(entry, matrix->second);
    }
    if (std::ssize(page) < kEntriesPerPage) break;
    left.begin = KeyRange::only(page.back().key).end;
    next = ids.lower_bound(id_in(page.back()));
  }
  return found;
}

std::optional<double> MatrixTable::served_at() {
  return served_at_in(etcd_.commit({.reads = {{KeyRange::only(kServedAtKey)}}})->single(0));
}

// A round fails only if another has lessened the record, which ends, or if a use has changed.
bool MatrixTable::record_erasure(const std::string& bucket, Portion portion, const std::string& worker,
                                 Index minority, const Settings& settings) {
  const auto name = parse_bucket_name(bucket);
  if (name && name->kind == "patch") return record_erasure_of_patch(*name, portion, settings);
  if (!name || name->kind != "matrix") return true;
  for (;;) {
    const SeenMatrix seen = get(name->job_id);
    if (!seen.record) return true;
    if (tenure_of(in_upload(seen, name->upload), settings, time_for_expiry_s()).is_held()) return false;
    if (seen.record->stored().bucket() != bucket) {
      // After an import it may be another job's cache. Its eviction is marked as a patch's is.
      const Transaction mark{.conditions = is_unchanged(name->job_id, seen),
                             .puts = {{eviction_key(name->job_id, name->upload), ""}}};
      const bool is_stored = tenure_of(in_upload(seen, name->upload), settings, time_for_expiry_s()).stored;
      if (portion == Portion::spares || !is_stored || etcd_.commit(mark)->held) return true;
      continue;
    }
    const auto less = after_erasure(*seen.record, worker, portion, minority);
    if (!less) return false;
    if (encode(*less) == encode(*seen.record) || lessen(name->job_id, seen, *less)) return true;
  }
}

// Its home copies are all that a cache needs, and the next job protects it again.
bool MatrixTable::record_erasure_of_patch(const BucketName& patch, Portion portion,
                                          const Settings& settings) {
  for (;;) {
    const SeenMatrix seen = get(patch.job_id);
    if (tenure_of(with_patches(seen, {&patch.upload, 1}), settings, time_for_expiry_s()).is_held())
      return false;
    if (portion == Portion::spares || !seen.record || seen.evicted_patches.contains(patch.upload))
      return true;
    const std::string key = eviction_key(patch.job_id, patch.upload);
    if (etcd_.commit({.conditions = is_unchanged(patch.job_id, seen), .puts = {{key, ""}}})->held)
      return true;
  }
}

bool MatrixTable::record_look(const std::string& id, const SeenMatrix& seen, Gaps gaps,
                              const Settings& settings) {
  pb::Matrix found = seen.record.value();
  found.set_unreadable(gaps != Gaps::none);
  if (gaps == Gaps::on_all_workers &&
      !tenure_of(in_recorded_upload(seen), settings, time_for_expiry_s()).is_held())
    found.set_state(pb::Matrix::LOST), probe("control.matrix_lost");
  return encode(found) == encode(*seen.record) || lessen(id, seen, found);
}

void MatrixTable::record_look_at_patch(const std::string& id, std::uint64_t patch, bool has_gaps) {
  const std::string key = gap_key(id, patch);
  etcd_.commit(has_gaps ? Transaction{.puts = {{key, ""}}} : Transaction{.erasures = {KeyRange::only(key)}})
      .value();
}

void MatrixTable::forget_spent_uses(const std::string& id, const Settings& settings) {
  for (bool more = true; more;) {
    const SeenMatrix seen = get(id);
    Transaction forget{.conditions = is_unchanged(id, seen)};
    for (const auto& [job, use] : seen.uses) {
      const Matrix alone{.record = pb::Matrix(), .uses = {{job, use}}, .served_at_s = seen.served_at_s};
      const bool is_spent = tenure_of(alone, settings, time_for_expiry_s()).retention == Retention::drop;
      if (is_spent && use.phase() == pb::MatrixUse::DONE && forget.erasures.size() < kErasuresAtOnce)
        forget.erasures.push_back(KeyRange::only(use_key(id, job)));
    }
    more = !forget.erasures.empty() && etcd_.commit(forget)->held;
  }
}

void MatrixTable::forget_if_unused(const std::string& id) {
  if (const SeenMatrix seen = get(id); seen.uses.empty())
    etcd_.commit({.conditions = is_unchanged(id, seen), .erasures = {keys_of_matrix(id)}}).value();
}

bool MatrixTable::lessen(const std::string& id, const SeenMatrix& seen, const pb::Matrix& less) {
  require(less.state() != pb::Matrix::WHOLE || seen.record->state() == pb::Matrix::WHOLE,
          "only a job's check makes a matrix whole");
  require(less.durability() == seen.record->durability() || less.durability() == pb::ONE_COPY,
          "only a job's check makes a matrix more durable");
  Transaction write{.conditions = is_unchanged(id, seen), .puts = {{record_key(id), encode(less)}}};
  // The record may come to be that of another upload.
  const std::uint64_t upload = upload_of(less.stored());
  if (less.state() != pb::Matrix::WHOLE) write.puts.push_back({eviction_key(id, upload), ""});
  less.unreadable() ? write.puts.push_back({gap_key(id, upload), ""})
                    : write.erasures.push_back(KeyRange::only(gap_key(id, upload)));
  return etcd_.commit(write)->held;
}

}  // namespace farsolve::control
