// An upload's record can forget what its stored parts mean. This brings it up to date: see marks.hpp.
//
// The invariant: the slabs in a bucket are all of one cut. That cut is marked before a slab is stored, and a
// record that may have forgotten it names no other before it has looked.

#include "core/probe.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "node/ingest/marks.hpp"
#include "node/ingest/uploads.hpp"

namespace farsolve::node {

// Only a founding can bring an older record back.
bool Uploads::may_have_gone_back(const pb::Upload& upload) const {
  return upload.generation() != members_.generation();
}

// A commit clears the cut, and a job that loses its input is that upload again.
bool Uploads::may_have_forgotten(const pb::Upload& upload) const {
  return may_have_gone_back(upload) || (upload.used_at_s() > 0 && !upload.has_coding());
}

pb::Job Uploads::recall(const pb::Job& job, const std::string& run) {
  if (job.state() != pb::UPLOADING) return job;
  const pb::Upload upload = upload_for(job, run).value();
  if (!may_have_forgotten(upload)) return job;
  const control::Ballot generation = members_.generation();
  const Marks marks = find_marks(store_, job.id(), upload.number());
  pb::Upload said;
  bool is_void = marks.aborted;
  for (const store::BlockId& statement : marks.statements) {
    const pb::Upload says = read_statement(store_, statement);
    said.set_rounding(std::max(said.rounding(), says.rounding()));
    if (!says.has_coding()) continue;
    const pb::Upload& known = said.has_coding() ? said : upload;
    is_void |= known.has_coding() && known.coding().cut_sha256() != says.coding().cut_sha256();
    *said.mutable_coding() = says.coding();
  }
  if (is_void) abort(job.id(), upload.number()).value(), throw Failure(begun_again(job.id()));
  const auto learn = [&](pb::Upload& latest) {
    if (said.has_coding() && !latest.has_coding())
      probe("node.cut_recalled"), *latest.mutable_coding() = said.coding();
    latest.set_rounding(std::max(latest.rounding(), said.rounding()));
    if (latest.generation() != generation) latest.set_was_recalled(true);
    latest.set_generation(generation);
  };
  return update_if_open(job.id(), upload.number(),
                        [&](pb::Job& latest) { change_upload(latest, upload.number(), learn); });
}

// Earlier programs marked no cut. Raw parts need none, so nothing has to be erased.
void Uploads::check_has_no_slabs(const Admitted& to) {
  const auto is_slab = [](const store::Holding& holding) {
    const auto part = matrix::StoredPart::named(holding.id.digest, kMaxPartBytes);
    return part && part->form == matrix::Form::slab;
  };
  if (std::ranges::none_of(store_.quorum_inventory(to.bucket("matrix"), {}).value(), is_slab)) return;
  if (Admitted(table_.get(to.job.id()).value(), to.upload.number).listed.has_coding()) return;  // a rival's
  probe("node.slabs_of_unknown_cut");
  throw Failure(
      error(Code::conflict, "the upload of job {} has slabs of an unknown cut; send raw parts", to.job.id()));
}

// A worker that drains gets no piece of it.
void Uploads::mark_once(const Mark& mark) {
  constexpr std::size_t kMostRemembered = 1024;
  if (mark.is_here(store_) || marked_.contains(mark.block())) return;
  mark.put(store_);
  if (marked_.size() >= kMostRemembered) marked_.clear();
  marked_.insert(mark.block());
}

// As when a worker that knows no marks has named a second one.
void Uploads::check_has_one_cut(const std::string& id, std::uint64_t upload, const pb::Coding& coding) {
  if (!Mark::cut(id, upload, coding).has_rival_here(store_)) return;
  probe("node.upload_of_two_cuts");
  abort(id, upload).value();
  throw Failure(error(Code::corrupt, "the upload of job {} has slabs of two cuts; send it again", id));
}

}  // namespace farsolve::node
