#include "solve/spread_input.hpp"

#include <set>

#include "core/outside.hpp"
#include "solve/input_reader.hpp"

namespace farsolve::solve {

using numeric::Matrix;
using numeric::View;

matrix::Shape matrix_shape(const pb::Job& job) {
  return {job.matrix().bucket(), job.n(), job.matrix().rows_per_part(), job.matrix().dtype()};
}

void SpreadInput::set_readers(const std::vector<std::vector<wire::StoredBlock>>& parts) {
  parts_.assign(shape_.parts(), {});
  for (WorkerId reader = 0; reader < crew_.size(); ++reader) {
    for (const wire::StoredBlock& block : parts[reader]) {
      PlacedPart& part = parts_.at(block.index()) = {block, {reader}};
      for (const std::string& name : block.holders()) {
        if (const auto holder = crew_.find(name); holder && holder != reader) part.readers.push_back(*holder);
      }
    }
  }
}

wire::InputPass SpreadInput::request_for(wire::InputPass::Task task) const {
  wire::InputPass request;
  request.set_epoch(epoch_);
  request.set_task(task);
  for (WorkerId worker = 0; worker < crew_.size(); ++worker) request.add_workers(worker);
  return request;
}

With<wire::InputRead> SpreadInput::pass(const wire::InputPass& request, Buffer payload) {
  return crew_.peers().call<wire::InputRead>(crew_.peers().self(), request, std::move(payload)).value();
}

void SpreadInput::check_all_read(const wire::InputRead& read) const {
  const auto& parts = read.parts();
  const Index count = shape_.parts();
  demand(parts.size() == count && all_below(parts, count) &&
             std::ssize(std::set(parts.begin(), parts.end())) == count,
         "every part is read once");
}

template <numeric::Entry E>
numeric::Products<E> SpreadInput::multiply_adjoint(View<const E> y) {
  const auto done =
      pass(request_for(wire::InputPass::MULTIPLY_ADJOINT), Matrix<E>::copy_of(y).buffer()).message;
  check_all_read(done);
  return fetch_sums<E>(crew_.peers(), crew_.peers().self(), epoch_, done, y);
}

template numeric::Products<double> SpreadInput::multiply_adjoint(View<const double>);
template numeric::Products<numeric::Complex> SpreadInput::multiply_adjoint(View<const numeric::Complex>);

template <numeric::Entry E>
numeric::Products<E> SpreadInput::multiply(View<const E> x) {
  const auto turn = multiplying_.acquire();
  const Buffer x_bytes = Matrix<E>::copy_of(x).buffer();
  wire::Multiply request;
  request.set_epoch(epoch_);
  request.set_pass(++products_);
  request.set_size(x_bytes.size());
  const numeric::Products<E> products{{x.rows, x.cols}, {x.rows, x.cols}};
  demand(std::ssize(parts_) == shape_.parts(), "every part has a reader");
  run_product_pass(crew_, parts_, request, x_bytes, [&](std::span<const Index> parts, const Buffer& reply) {
    Index rows = 0;
    for (const Index part : parts) rows += shape_.rows_in(part);
    demand(reply.size() == rows * x.cols * Bytes(sizeof(E) + sizeof(double)), "every part has its sums");
    const double* next = reply.as<const double>().data();
    for (const Index part : parts) {
      const Index first = shape_.first_row(part), end = shape_.first_row(part + 1);
      for (const View<double> sums : {as_reals(products.signed_sum.row_range(first, end)),
                                      products.absolute_sum.row_range(first, end)}) {
        numeric::copy<double>({next, sums.rows, x.cols, sums.rows}, sums);
        next += sums.rows * x.cols;
      }
    }
  });
  return products;
}

template numeric::Products<double> SpreadInput::multiply(View<const double>);
template numeric::Products<numeric::Complex> SpreadInput::multiply(View<const numeric::Complex>);

}  // namespace farsolve::solve
