#include "job/worker/low_rank/helper_lane.hpp"

namespace farsolve::job::low_rank {
namespace {

// Beyond its patience. By then the coordinator has given the batch to another, and other jobs need the
// memory.
constexpr Seconds kForsaken{30};

}  // namespace

HelperLane::HelperLane(Peers& peers, Stream stream, const matrix::Source& source)
    : matrix_(peers, stream, source.shape()) {
  matrix_.keep_company(std::bind_front(&HelperLane::await_company, this), matrix::halves_of(source.cut()));
}

Semaphore::Permit HelperLane::begin(const wire::RefineBatch& request) {
  validate(request.patience_s() >= 0 && request.patience_s() <= kUntilDone.count(), "patience ends");
  const auto turn = refining_.acquire();
  ticket_ = request.ticket(), wanted_ = allowed_ = 0, lacks_certificate_ = false;
  patience_ = Seconds(request.patience_s());
  changed_.notify();
  return turn;
}

DistributedMatrix& HelperLane::matrix() {
  if (!changed_.wait_for(patience_ + kForsaken, [this] { return !matrix_.parts().empty(); }))
    throw Failure({Code::unavailable, "it was not told where the parts are"});
  return matrix_;
}

wire::Company HelperLane::await_company(bool is_light) {
  ++wanted_, is_light_ = is_light;
  changed_.notify();
  if (!changed_.wait_for(patience_ + kForsaken, [this] { return allowed_ >= wanted_; }))
    throw Failure({Code::unavailable, "it was not let on to its next pass"});
  return company_;
}

numeric::Certificate HelperLane::await_certificate() {
  lacks_certificate_ = !certificate_;
  changed_.notify();
  changed_.wait([this] { return certificate_.has_value(); });
  return *certificate_;
}

void HelperLane::certify(numeric::Certificate certificate) {
  certificate_ = certificate, lacks_certificate_ = false;
  changed_.notify();
}

wire::Convened HelperLane::convene(const wire::Convene& request, const Buffer& parts) {
  if (!parts.empty() && matrix_.parts().empty()) {
    wire::PlacedParts placed;
    validate(parse_bounded(parts.view(), placed), "a helper is told of parts");
    matrix_.set_readers(placed);
  }
  if (request.ticket() == ticket_ && request.passes() > allowed_)
    allowed_ = request.passes(), company_ = request.company();
  changed_.notify();
  changed_.wait([&] {
    return ticket_ > request.ticket() ||
           (ticket_ == request.ticket() && (wanted_ > request.passes() || lacks_certificate_));
  });
  if (ticket_ > request.ticket()) throw Failure({Code::unavailable, "that batch is over"});
  wire::Convened reply;
  reply.set_wants_pass(wanted_ > request.passes());
  reply.set_is_light(is_light_);
  return reply;
}

}  // namespace farsolve::job::low_rank
