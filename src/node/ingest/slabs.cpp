// Putting a coded matrix into an upload: its cut, and then its slabs. See codec/slabs/cut.hpp.
//
// An upload's bucket may hold raw parts beside them, from another sender of its run. Their names tell them
// apart, the commit says which it means, and the others are its strays.

#include "control/jobs/matrix_use.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/teams.hpp"
#include "core/api/job_id.hpp"
#include "core/api/run.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/protocol/hold_points.hpp"
#include "matrix/manifest/cuts.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "node/ingest/upload_class.hpp"
#include "node/ingest/uploads.hpp"
#include "node/jobs/admission.hpp"
#include "node/pieces/even_homes.hpp"
#include "node/pieces/homes.hpp"

namespace farsolve::node {
namespace {

// A strip and a band of the usual size make 42,000 slabs of a matrix of order 250,000.
constexpr Index kMostSlabs = kMostParts - 1;
// However it is cut, or small clusters would fill the store's indices.
constexpr Index kSlabsOfAnyMatrix = 256, kLeastSlabEntries = 64 * 1024;

void check_count_of_slabs(const codec::Cut& cut) {
  const Index most = std::min(kMostSlabs, kSlabsOfAnyMatrix + cut.n() * cut.n() / kLeastSlabEntries);
  if (cut.slabs() <= most) return;
  throw Failure(error(Code::invalid, "the cut has {} slabs, and a matrix with n = {} may have {}",
                      cut.slabs(), cut.n(), most));
}

// It lies among the raw parts, and only its size tells it from them.
void check_is_no_part(const pb::Coding& coding, const MatrixParts& parts) {
  const Index index = matrix::count_slabs(coding);
  if (index >= parts.count() || parts.size(index) != coding.cut_size()) return;
  throw Failure(error(Code::invalid, "the cut has the size of part {}; change the length of its key", index));
}

// Whoever knows the cut can forge a slab's Sum. So only its owner may make good what a matrix has lost. The
// cut also names the job that brought it, and users do not learn each other's ids.
bool has_own_matrix(const pb::Job& job) {
  return job.state() == pb::UPLOADING || owner_of(control::matrix_id_of(job)) == owner_of(job.id());
}

void check_has_own_matrix(const pb::Job& job) {
  if (has_own_matrix(job)) return;
  throw Failure(error(Code::conflict, "job {} has another user's matrix, and takes no slabs", job.id()));
}

// Then storing it would only take room that nobody is charged for.
bool is_saved_in_another_form(store::Store& store, const store::BlockId& slab) {
  const std::vector<store::BlockId> others = store.other_forms_of(slab);
  const auto has_one = [&](const std::vector<store::Holding>& holdings) {
    return std::ranges::any_of(holdings, [&](const store::Holding& holding) {
      return holding.protected_fully && std::ranges::count(others, holding.id) > 0;
    });
  };
  return !others.empty() && has_one(store.glimpse(slab.bucket).holdings);
}

TeamMatrix strips_of(const std::string& bucket, const codec::Cut& cut) {
  return in_strips(bucket, cut.strips(), cut.n() * cut.n() * entry_bytes(cut.dtype()));
}

std::vector<Index> homes_of_strips(const Directory& directory, const std::string& bucket, const pb::Job& job,
                                   const pb::Upload& upload, const codec::Cut& cut,
                                   const Settings& settings) {
  TeamMatrix matrix = strips_of(bucket, cut);
  const auto& team = job.state() == pb::UPLOADING ? upload.team() : job.affinity().team();
  matrix.team.assign(team.begin(), team.end());
  std::vector<Index> rows;
  for (Index strip = 0; strip < cut.strips(); ++strip) rows.push_back(std::ssize(cut.rows().cluster(strip)));
  return even_homes(deal_to_team(directory.workers(), matrix, settings), rows);
}

// Giving room back takes a call to every worker and a write of the job. So it is done after a few slabs, and
// only for a share of the disks that matters.
bool is_milestone(const codec::Cut& cut, Index slab, const std::vector<Member>& workers) {
  constexpr Index kMostMilestones = 16, kDisksPerLeastStep = 256;
  Bytes disks = 0;
  for (const Member& worker : workers) disks += worker.disk_total;
  const Bytes size = cut.n() * cut.n() * entry_bytes(cut.dtype());
  const Index milestones = std::min(kMostMilestones, size / std::max<Bytes>(1, disks / kDisksPerLeastStep));
  return milestones > 1 && (slab + 1) % ceil_div(cut.slabs(), milestones) == 0;
}

}  // namespace

bool Uploads::takes_slabs(const pb::Job& job, const pb::Upload& upload) const {
  if (job.state() != pb::UPLOADING) return upload.has_coding() && has_own_matrix(job);
  return members_.may_write(Feature::coded_matrices) && (!upload.rereadable() || !job.sent_in_pieces());
}

Result<CutPlan> Uploads::put_cut(const RunOfJob& of, const Digest& digest, const Buffer& bytes) {
  return capture([&] {
    const MatrixParts& parts = of.parts;
    check_shape({parts.n, 1, parts.dtype}).value();
    if (digests_.digest_of(bytes) != digest)
      throw Failure(error(Code::corrupt, "the cut does not have the digest given; send it again"));
    Admitted to = admit(of.job_id, of.run, parts.n, parts.dtype, of.asked_at, of.may_leave);
    to = {recall(to.job, of.run), to.upload.number};
    check_has_own_matrix(to.job);
    if (to.job.state() != pb::UPLOADING && !to.listed.has_coding())
      throw Failure(error(Code::conflict, "job {} has its matrix in raw parts", of.job_id));
    if (!to.listed.has_coding() && !members_.may_write(Feature::coded_matrices))
      throw Failure(error(Code::invalid, "this cluster takes no slabs before `farsolve upgrade finish`"));
    const auto learned = capture([&] { return matrix::learn_cut(store_, bytes, parts.n, parts.dtype); });
    if (!learned) throw Failure({Code::invalid, learned.error().message});
    check_count_of_slabs(*learned->cut);
    if (!to.listed.has_coding()) check_is_no_part(learned->coding, parts);
    if (!to.listed.has_coding() && (to.listed.was_recalled() || may_have_forgotten(to.listed)))
      check_has_no_slabs(to);

    // It is stored before it is named, and with parity, since no slab can be read without it.
    if (!to.listed.has_coding() || to.listed.coding().cut_sha256() == digest) {
      const Index index = matrix::count_slabs(learned->coding);
      store_part(to, {.job_id = of.job_id, .index = index, .digest = digest, .bytes = bytes}, "cut", {});
    }
    if (!to.listed.has_coding()) {
      const std::map<std::string, Index> others = control::count_teams(table_.etcd());
      const std::vector<std::string> team =
          emptiest_team(members_.workers(), strips_of(to.bucket("matrix"), *learned->cut), others, settings_);
      const auto name_first = [&](pb::Upload& upload) {
        if (may_have_gone_back(upload)) throw Failure(begun_again(of.job_id));
        if (upload.has_coding()) return;
        *upload.mutable_coding() = learned->coding;
        upload.mutable_team()->Assign(team.begin(), team.end());
      };
      const std::uint64_t number = to.upload.number;
      to = {update_if_open(of.job_id, number, [&](pb::Job& job) { change_upload(job, number, name_first); }),
            number};
      if (!to.listed.has_coding()) throw Failure(begun_again(of.job_id));
      if (to.listed.coding().cut_sha256() == digest)
        cut_relay_.announce(bytes, parts.n, parts.dtype, to.bucket("matrix"));
    }
    if (to.job.state() == pb::UPLOADING)
      mark_once(Mark::cut(of.job_id, to.upload.number, to.listed.coding()));
    const auto in_force = to.listed.coding().cut_sha256() == digest ? learned->cut : cut_in(to);
    surveys_.strips().watch(store_, to.bucket("matrix"), in_force);
    CutPlan plan{to.listed.coding().cut_sha256(), takers(members_),
                 homes_of_strips(members_, to.bucket("matrix"), to.job, to.listed, *in_force, settings_)};
    if (has_one_copy(to.job, to.listed))
      plan.room_of_sites = room_of_sites(plan.homes, plan.endpoints, parts);
    for (auto& [site, room] : plan.room_of_sites) room = room * to.listed.coding().strips() / parts.count();
    return plan;
  });
}

Result<Buffer> Uploads::cut_of(const std::string& id, const std::string& run) {
  return capture([&] {
    members_.quorum().check().value();
    const pb::Job job = table_.get(id).value();
    refuse_if_spent(job);
    check_has_own_matrix(job);
    const Admitted in(job, upload_for(job, run)->number());
    if (!in.listed.has_coding())
      throw Failure(error(Code::not_found, "The upload of job {} has no cut.", id));
    const auto read_from = [&](const std::string& bucket) {
      return capture([&] {
        return matrix::read_cut_bytes(store_, bucket, in.listed.coding(), in.listed.n(), in.listed.dtype());
      });
    };
    Result<Buffer> bytes = read_from(in.bucket("matrix"));
    if (!bytes && bytes.error().code == Code::not_found && control::is_acknowledged(job))
      bytes = read_from(proof_bucket(job.matrix()));
    return bytes ? bytes.value() : throw Failure(without_cut(in, bytes.error()));
  });
}

// The slabs of an open upload are of no use without their cut, which a sender that resumes does not have.
// The store's not_found speaks only for the live workers. That will do while all rows can be sent again.
Error Uploads::without_cut(const Admitted& in, const Error& problem) {
  if (problem.code != Code::not_found) return {Code::unavailable, problem.message};
  const std::string& id = in.job.id();
  const Error lost = error(Code::not_found, "The cut of job {} is lost.", id);
  if (in.job.state() != pb::UPLOADING) return lost;
  const auto may_go = [&, cut = matrix::cut_block(in.bucket("matrix"), in.listed.coding())] {
    std::vector<std::string> everybody;
    members_.refresh().value();
    for (const Member& worker : members_.workers()) everybody.push_back(worker.name);
    const auto holdings = store_.quorum_inventory(cut.bucket, everybody);
    return holdings && std::ranges::count(holdings.value(), cut, &store::Holding::id) == 0;
  };
  // The record decides, since a sender that leaves may have joined after this reading.
  const Admitted latest(table_.get(id).value(), in.upload.number);
  if (!latest.listed.rereadable() && !may_go()) {
    probe("node.cut_out_of_reach");
    return error(Code::unavailable,
                 "the cut of job {} is on none of the workers that answer; try again when "
                 "the others are back",
                 id);
  }
  probe("node.cut_lost"), abort(id, in.upload.number).value();
  return lost;
}

std::shared_ptr<const codec::Cut> Uploads::cut_in(const Admitted& in) {
  const pb::Upload& upload = in.listed;
  const auto read = capture([&] {
    return matrix::read_cut(store_, in.bucket("matrix"), upload.coding(), upload.n(), upload.dtype());
  });
  return read ? read.value() : throw Failure(without_cut(in, read.error()));
}

// By their raw sizes. The workers that have never answered are taken to have as much as the others.
double Uploads::fraction_of_slabs(const pb::Job& job, const pb::Upload& upload, Arrivals latest) {
  const std::string bucket = bucket_name("matrix", job.id(), upload.number());
  const auto cut =
      capture([&] { return matrix::read_cut(store_, bucket, upload.coding(), upload.n(), upload.dtype()); });
  Arrived& known = fractions_[job.id()];
  if (std::exchange(known.upload, upload.number()) != upload.number()) known.heard = {};
  known.heard.slab_sizes.merge(latest.slab_sizes), known.heard.answered.merge(latest.answered);
  if (!cut || known.heard.answered.empty()) return 0;
  double arrived = 0;
  for (const auto& [slab, size] : known.heard.slab_sizes)
    arrived += is_below(slab, cut.value()->slabs()) ? double(cut.value()->raw_size(slab)) : 0;
  const double unheard = std::max(1.0, double(latest.asked) / double(known.heard.answered.size()));
  return std::min(1.0, unheard * arrived / double(upload.n() * parts_of(upload).row_size()));
}

// The upload goes on claiming raw room for the slabs that no worker reports.
void Uploads::give_back_room(const Admitted& to, const codec::Cut& cut) {
  const std::map<Index, Bytes> arrived = ask_arrivals(rpc_, members_, to.upload).slab_sizes;
  Bytes size = to.listed.coding().cut_size();
  for (Index slab = 0; slab < cut.slabs(); ++slab)
    size += arrived.contains(slab) ? arrived.at(slab) : cut.raw_size(slab);
  const auto lessen = [&](pb::Upload& upload) {
    const Bytes claimed = upload.coding().stored_bytes();
    if (claimed == 0 || size < claimed) upload.mutable_coding()->set_stored_bytes(size);
  };
  update_if_open(to.job.id(), to.upload.number,
                 [&](pb::Job& job) { change_upload(job, to.upload.number, lessen); });
  probe("node.room_given_back");
}

Uploads::Admitted Uploads::admit_slab(const Part& slab, const Digest& cut) {
  const MatrixParts parts = slab.shape.parts();
  Admitted to = admit(slab.job_id, slab.run, parts.n, parts.dtype, slab.asked_at, slab.may_leave,
                      [&](const pb::Upload& upload) { return upload.coding().cut_sha256() == cut; });
  check_has_own_matrix(to.job);
  if (slab.upload.value_or(to.upload.number) != to.upload.number) throw Failure(begun_again(slab.job_id));
  if (to.listed.has_coding() && to.listed.coding().cut_sha256() == cut) return to;
  if (to.job.state() != pb::UPLOADING)
    throw Failure(error(Code::conflict, "job {} has its matrix in other parts", slab.job_id));
  throw Failure(error(Code::not_found, "There is no upload with that cut in job {}.", slab.job_id));
}

// Two forms with one Sum stand for each other, so they must have the same entries.
void Uploads::hold_to_known_entries(const Admitted& to, const std::shared_ptr<const codec::Cut>& cut,
                                    const store::BlockId& slab, const Digest& entries) {
  const pb::Job& job = to.job;
  std::optional<bool> is_same;
  const bool borrows = job.state() != pb::UPLOADING && !job.matrix_of().empty();
  if (control::is_acknowledged(job) || borrows)
    is_same = known_proofs_.has(job.matrix(), slab.index, entries);
  if (!is_same && job.matrix().coding().expects_proof() && borrows &&
      table_.get(control::matrix_id_of(job))->state() == pb::DELETED) {
    throw Failure(error(Code::conflict, "job {} takes no slabs, since the job that brought them was deleted",
                        job.id()));
  }
  for (const store::BlockId& other : is_same ? std::vector<store::BlockId>() : store_.other_forms_of(slab)) {
    const auto known = capture([&] { return slab_check_.entries_of(cut, other); });
    if (known) is_same = known.value() == entries;
    if (known) break;  // the others were held to it
  }
  if (is_same.value_or(true)) return;
  probe("node.forged_slab_refused");
  throw Failure(error(Code::conflict, "slab {} of job {} has other entries than these, with the same sum",
                      slab.index, job.id()));
}

void Uploads::store_converted_slab(const UploadKey& upload, const Digest& cut, Index index,
                                   const codec::Sum& sum, const Buffer& bytes) {
  auto job = hints_.peek(upload.job_id, Instant::max());
  if (!job || !listed_upload(job.value(), upload.number)) job = table_.get(upload.job_id);
  const Admitted in(job.value(), upload.number);
  Part slab{upload.job_id,  {upload.parts.n, 1, upload.parts.dtype}, index, digests_.digest_of(bytes), bytes,
            in.listed.run()};
  slab.upload = upload.number;
  put_slab(slab, cut, sum.encode()).value();
}

Status Uploads::put_slab(Part slab, const Digest& cut_sha256, const Digest& sum, const std::string& home_site,
                         bool* parity_deferred) {
  return capture([&] {
    check_shape(slab.shape).value();
    const auto stated = codec::Sum::decode(sum);
    if (!stated) throw Failure(error(Code::invalid, "sum is not a sum of entries"));
    const auto admitted = capture([&] { return admit_slab(slab, cut_sha256); });
    if (!admitted && admitted.error().code == Code::conflict) {
      pb::Share late;
      late.add_parts(slab.index), late.set_digest(sha256(sum));
      note_refused({.job_id = slab.job_id, .parts = slab.shape.parts(), .run = slab.run, .cut = cut_sha256},
                   late);
    }
    const Admitted& to = admitted.value();
    const pb::Upload& upload = to.listed;
    const std::string bucket = to.bucket("matrix");
    const std::shared_ptr<const codec::Cut> cut = cut_in(to);
    check_index(slab.index, cut->slabs());
    const InClass in_class(class_of_upload(to.upload.parts, to.job));
    if (slab.index == cut->slabs() - 1) job::wait_while_held(slab.job_id, "last-slab", members_.self().name);
    check_bytes(slab, "A");
    if (to.job.state() == pb::UPLOADING) mark_once(Mark::cut(slab.job_id, to.upload.number, upload.coding()));

    const std::vector<Member> workers = takers(members_);
    const auto chosen = std::ranges::find(workers, slab.home, &Member::name);
    const Member& home = chosen != workers.end()
                             ? *chosen
                             : workers[homes_of_strips(members_, bucket, to.job, upload, *cut,
                                                       settings_)[cut->strip_of(slab.index)]];
    const Bytes matrix_size = upload.n() * to.upload.parts.row_size();
    greeter_.note_part(workers, members_.self().name, matrix_size);

    const bool is_at_home = home.name == members_.self().name;
    matrix::SlabSurvey survey;
    const auto see = [&](auto, auto, codec::ConstTile tile) { is_at_home ? survey.add(tile) : void(); };
    if (slab.bytes.size() > kMaxPartBytes)
      throw Failure(error(Code::invalid, "slab {} is too large", slab.index));
    slab.digest = matrix::StoredPart::slab(sum, slab.bytes.size(), slab.digest).block;
    const store::BlockId block{bucket, slab.index, slab.digest};
    const SlabCheck::Findings findings = slab_check_.check(cut, block, slab.bytes, see);
    if (findings.looks_rounded) note_rounding(to);
    hold_to_known_entries(to, cut, block, findings.entries);
    if (control::is_acknowledged(to.job) && is_saved_in_another_form(store_, block)) return;
    surveys_.strips().watch(store_, bucket, cut);
    if (is_at_home) surveys_.strips().note({bucket, slab.index, slab.digest}, std::move(survey));
    note_other_version(to, slab);
    const store::Redundancy redundancy = store_part(to, slab, "matrix", Home::of(home, home_site));
    note_other_version(to, slab);
    probe("node.slab_stored");
    if (is_at_home && redundancy != store::Redundancy::full)
      warmer_.note_part({bucket, slab.index, slab.digest}, matrix_size / std::ssize(workers));
    if (is_at_home && redundancy == store::Redundancy::one_copy && to.job.state() == pb::UPLOADING) {
      const double coded_share = double(slab.bytes.size()) / double(cut->raw_size(slab.index));
      early_parity_.note_slab(slab.job_id, {bucket, slab.index, slab.digest}, slab.bytes.size(),
                              Bytes(coded_share * double(matrix_size)));
    }
    meter_.note_part(slab.job_id, cut->raw_size(slab.index));
    if (to.job.state() == pb::UPLOADING && is_milestone(*cut, slab.index, workers))
      scope_.spawn([this, to, cut] { std::ignore = capture([&] { give_back_room(to, *cut); }); });
    if (parity_deferred) *parity_deferred = redundancy != store::Redundancy::full;
  });
}

}  // namespace farsolve::node
