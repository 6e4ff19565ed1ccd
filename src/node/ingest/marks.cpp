#include "node/ingest/marks.hpp"

namespace farsolve::node {

// An upload is also aborted to free full disks.
void put_mark(store::Store& store, const std::string& job_id, std::uint64_t upload, Mark mark) {
  const std::string bucket = bucket_name("mark", job_id, upload);
  const Status stored = store.for_whole_cluster([&] {
    store
        .put({bucket, Index(mark), sha256(bucket)}, Buffer::copy_of(bucket), {}, {}, store::Redundancy::full,
             store::Precedence::may_free_nothing)
        .value();
  });
  if (stored) return;
  throw Failure(error(Code::unavailable, "the upload of job {} cannot be marked yet: {}", job_id,
                      stored.error().message));
}

Marks find_marks(store::Store& store, const std::string& job_id, std::uint64_t upload) {
  Marks marks;
  auto holdings = store.quorum_inventory(bucket_name("mark", job_id, upload), {}).value();
  for (store::Holding& holding : holdings) {
    marks.aborted |= holding.id.index == Index(Mark::aborted);
    marks.contradicted |= holding.id.index == Index(Mark::contradicted);
  }
  return marks;
}

}  // namespace farsolve::node
