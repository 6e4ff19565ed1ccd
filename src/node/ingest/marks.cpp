#include "node/ingest/marks.hpp"

namespace farsolve::node {

// An upload is also aborted to free full disks.
void put_beside_marks(store::Store& store, const std::string& job_id, std::uint64_t upload, Index index,
                      std::string_view bytes) {
  const Status stored = store.for_whole_cluster([&] {
    store
        .put({bucket_name("mark", job_id, upload), index, sha256(bytes)}, Buffer::copy_of(bytes), {}, {},
             store::Redundancy::full, store::Precedence::may_free_nothing)
        .value();
  });
  if (stored) return;
  throw Failure(error(Code::unavailable, "the upload of job {} cannot be marked yet: {}", job_id,
                      stored.error().message));
}

void put_mark(store::Store& store, const std::string& job_id, std::uint64_t upload, Mark mark) {
  put_beside_marks(store, job_id, upload, Index(mark), bucket_name("mark", job_id, upload));
}

Marks find_marks(store::Store& store, const std::string& job_id, std::uint64_t upload) {
  Marks marks;
  auto holdings = store.quorum_inventory(bucket_name("mark", job_id, upload), {}).value();
  for (store::Holding& holding : holdings) {
    marks.aborted |= holding.id.index == Index(Mark::aborted);
    marks.contradicted |= holding.id.index == Index(Mark::contradicted);
    if (holding.id.index >= kFirstNote) marks.notes.push_back(std::move(holding));
  }
  return marks;
}

}  // namespace farsolve::node
