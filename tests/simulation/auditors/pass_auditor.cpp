#include "tests/simulation/auditors/pass_auditor.hpp"

#include "core/api/compact.hpp"
#include "core/api/parts.hpp"
#include "farsolve/compression.pb.h"
#include "job/passes/broadcast.hpp"
#include "job/passes/input.hpp"
#include "job/protocol/packed_products.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"
#include "numeric/system/doubled_products.hpp"
#include "numeric/system/wide_products.hpp"
#include "numeric/verdict/local_system.hpp"
#include "tests/simulation/completeness_auditor.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

namespace wire = job::wire;

std::array<Index, 3> name_of(const wire::Shared& shared) {
  return {shared.epoch(), shared.stream(), shared.pass()};
}

// Only the request to the root of a broadcast is sure to have the bytes.
std::optional<Buffer> given_out(const wire::Shared& shared, const Buffer& bytes) {
  if (bytes.empty()) return std::nullopt;
  return shared.expanded_size() > 0 ? expand(bytes.view(), shared.expanded_size()).value() : bytes;
}

// Of the real or the imaginary parts of a column, whatever their signs and powers of two.
std::uint64_t fingerprint(const double* numbers, Index count, Index stride) {
  std::vector<double> mantissas;
  for (int i = 0, exponent; i < count; ++i)
    mantissas.push_back(std::abs(std::frexp(numbers[i * stride], &exponent)));
  return checksum({reinterpret_cast<const char*>(mantissas.data()), mantissas.size() * sizeof(double)});
}

std::vector<std::uint64_t> fingerprints_of_columns(const System& system, const Buffer& x) {
  const auto numbers = x.as<const double>();
  const Index width = numbers_per_entry(system.matrix_dtype);
  std::vector<std::uint64_t> fingerprints;
  for (Index first = 0; first < std::ssize(numbers); first += system.n * width) {
    for (Index k = 0; k < width; ++k)
      fingerprints.push_back(fingerprint(&numbers[first + k], system.n, width));
  }
  return fingerprints;
}

Buffer in_users_order(const System& system, const Buffer& columns, const codec::Order& order) {
  const Buffer placed = Buffer::allocate(columns.size());
  const Bytes size = entry_bytes(system.matrix_dtype);
  for (Index at = 0; at < columns.size() / size; ++at) {
    const Index row = at % system.n;
    std::copy_n(columns.data() + at * size, size, placed.data() + (at - row + member_at(order, row)) * size);
  }
  return placed;
}

}  // namespace

void PassAuditor::on_record(const pb::Job& job, const codec::Cut* cut) {
  if (job.state() == pb::RUNNING)
    jobs_[job.id()].cut = cut, jobs_[job.id()].strips = cut ? count_parts_of_passes(job, cut) : 0;
  jobs_[job.id()].has_ended = control::has_ended(job.state());
  const bool may_ride = job.state() == pb::RUNNING && job.attempts().empty() && !job.matrix_of().empty();
  jobs_[job.id()].rides_with = may_ride ? job.coordinator() : "";
  jobs_[job.id()].matrix = job::matrix_key(job);
  if (job.state() == pb::RUNNING) epochs_[job.epoch()] = {job.id(), job.coordinator()};
}

void PassAuditor::on_event(const Event& event) {
  if (const auto asked = message_in<wire::ReadParts>(event)) {
    if (const auto bytes = given_out(asked->shared(), event.packet->payload))
      shared_.try_emplace(name_of(asked->shared()), *bytes);
  }
  if (const auto plan = message_in<wire::Prepare>(event)) factors_.erase(plan->epoch());
  if (const auto plan = message_in<wire::PrepareLowRank>(event))
    factors_[plan->epoch()] = plan->attempt().factors();
  if (const auto asked = message_in<wire::AdoptAnalysis>(event)) {
    if (const auto bytes = given_out(asked->shared(), event.packet->payload))
      scalings_[factors_.at(asked->shared().epoch())].emplace(
          numeric::low_rank::split_buffers(*bytes, 3)[0].view());
  }
  const auto asked = readings_.answered_by(event);
  if (!asked) return;
  const wire::ReadParts::Task task = asked->message.task();
  const bool is_adjoint =
      task == wire::ReadParts::MULTIPLY_ADJOINT || task == wire::ReadParts::MULTIPLY_ADJOINT_DOUBLED;
  if (!is_adjoint && task != wire::ReadParts::MULTIPLY && task != wire::ReadParts::MULTIPLY_DOUBLED) return;
  const wire::Shared& shared = asked->message.shared();
  Product product{shared_.at(name_of(shared)), {}, std::nullopt};
  if (!is_adjoint) product.sums = event.packet->payload;
  product.is_doubled = task == wire::ReadParts::MULTIPLY_DOUBLED;
  product.has_company = asked->message.has_company();
  product.factors = factors_[shared.epoch()];
  product.columns = asked->message.columns();
  for (const wire::StoredBlock& part : asked->message.parts()) product.parts.push_back(part.index());
  for (const Index part : asked->message.planned_parts()) product.parts.push_back(part);
  keep(shared.epoch(), event.to, shared.stream() != job::kCoordinatorsStream, std::move(product));
}

void PassAuditor::keep(Epoch epoch, const Address& receiver, bool is_helper, Product product) {
  const auto& [job_id, coordinator] = epochs_.at(epoch);
  Job& job = jobs_.at(job_id);
  for (auto& [id, other] : jobs_) {
    if (id != job_id && receiver == coordinator && other.rides_with == coordinator &&
        other.matrix == job.matrix)
      other.products.push_back(product);
  }
  if ((is_helper || receiver == coordinator) && !job.has_ended) job.products.push_back(std::move(product));
}

// Sums of the adjoint are added up on their way, so there the list of parts is believed. The others are in
// the matrix's own scales, unless the analysis of the epoch's very factors has mended those.
template <numeric::Entry E>
std::vector<Index> PassAuditor::parts_that_are_right(const System& system, const Product& product) const {
  if (!product.sums) return product.parts;
  const numeric::RowBlock<E> a{system.a.as<const E>().data(), system.n, system.n};
  std::vector<Index> right = parts_that_are_right<E>(system, product, numeric::scaling_of(a));
  if (!scalings_.contains(product.factors)) return right;
  for (const std::string& encoded : scalings_.at(product.factors)) {
    if (right == product.parts) break;
    const auto scaling = capture([&] { return job::decode_scaling(encoded, system.n); });
    if (scaling && parts_that_are_right<E>(system, product, scaling.value()) == product.parts)
      right = product.parts, probe("audit.scales_mended");
  }
  return right;
}

template <numeric::Entry E>
std::vector<Index> PassAuditor::parts_that_are_right(const System& system, const Product& product,
                                                     const numeric::Scaling& scaling) {
  if (product.cut) return strips_that_are_right<E>(system, product, scaling);
  std::vector<Index> listed = product.parts;
  const MatrixParts parts{system.n, system.matrix_dtype};
  const numeric::Matrix<E> x(product.x, system.n, product.x.size() / parts.row_size());
  std::string_view sums = product.sums->view();
  std::erase_if(listed, [&](Index part) {
    const auto own = numeric::Products<E>::zeros(
        parts.rows(part), x.cols,
        product.is_doubled ? numeric::Summation::doubled : numeric::Summation::working);
    const numeric::RowBlock<E> rows{system.part(part).as<const E>().data(), parts.rows(part), system.n};
    const numeric::PlacedRows<E> placed{parts.first_row(part), rows};
    if (product.has_company && !product.is_doubled) {
      numeric::multiply_together<E>(scaling, std::array{placed}, std::array{numeric::View<const E>(x)},
                                    std::array{numeric::ProductViews<E>{own.signed_sum, own.absolute_sum}});
    } else {
      numeric::multiply_rows_into<E>(scaling, placed, x, own, 0);
    }
    const Buffer expected = job::pack(own);
    return !std::exchange(sums, sums.substr(expected.size())).starts_with(expected.view());
  });
  return listed;
}

// A strip is summed in another order, so its sums need only be those of the user's rows but for rounding.
template <numeric::Entry E>
std::vector<Index> PassAuditor::strips_that_are_right(const System& system, const Product& product,
                                                      const numeric::Scaling& scaling) {
  const matrix::Shape shape = matrix::Shape({}, *product.cut).grown_to(system.n);
  const numeric::Matrix<E> x(product.x, system.n, product.x.size() / shape.row_size());
  const auto summation = product.is_doubled ? numeric::Summation::doubled : numeric::Summation::working;
  const auto own = numeric::Products<E>::zeros(1, x.cols, numeric::Summation::working);
  std::vector<Index> right;
  for (Bytes at = 0; const Index part : product.parts) {
    const Bytes size = shape.rows_in(part) * x.cols * job::bytes_per_sum<E>(summation);
    const Buffer bytes = product.sums->slice(std::exchange(at, at + size), size);
    const auto sent = job::unpack<E>(Buffer::copy_of(bytes.view()), shape.rows_in(part), x.cols, summation);
    bool agrees = true;
    for (Index i = 0; const Index row : shape.rows_of(part)) {
      const numeric::RowBlock<E> entries{&system.a.as<const E>()[row * system.n], 1, system.n};
      numeric::multiply_rows<E>(scaling, row, entries, x, own.signed_sum, own.absolute_sum);
      for (Index k = 0; k < x.cols; ++k) {
        const double terms = own.absolute_sum(0, k), least = std::numeric_limits<double>::min();
        agrees &=
            !std::isfinite(terms) ||
            (numeric::modulus(sent.signed_sum(i, k) - own.signed_sum(0, k)) <= 0x1p-48 * terms + least &&
             std::abs(sent.absolute_sum(i, k) - terms) <= 2 * numeric::kAbsoluteSumSlack * terms + least);
      }
      ++i;
    }
    if (agrees) right.push_back(part);
  }
  return right;
}

void PassAuditor::check_result(const std::string& job_id, const System& system, const Buffer& x) const {
  const Index width = system.rhs_count * numbers_per_entry(system.dtype);
  std::map<std::uint64_t, std::set<Index>> parts_seen;
  for (Index k = 0; k < width; ++k) parts_seen[fingerprint(x.as<const double>().data() + k, system.n, width)];
  const Index strips = jobs_.at(job_id).strips, all = strips > 0 ? strips : std::ssize(system.part_digests);
  const double zero = 0;
  parts_seen.erase(fingerprint(&zero, system.n, 0));  // its product is known
  for (const Product& product : jobs_.at(job_id).products) {
    const Bytes column_size = system.n * entry_bytes(system.matrix_dtype);
    Buffer factor = product.sums ? product.x : product.x.slice(0, product.columns * column_size);
    if (const codec::Cut* cut = jobs_.at(job_id).cut)
      factor = in_users_order(system, factor, product.sums ? cut->cols() : cut->rows());
    auto columns = fingerprints_of_columns(system, factor);
    std::erase_if(columns, [&](std::uint64_t column) { return !parts_seen.contains(column); });
    if (columns.empty()) continue;
    Product placed = product;
    placed.x = factor, placed.cut = jobs_.at(job_id).cut;
    const auto parts = job::with_entry(system.matrix_dtype,
                                       [&]<class E>(E) { return parts_that_are_right<E>(system, placed); });
    for (const std::uint64_t column : columns) parts_seen[column].insert(parts.begin(), parts.end());
  }
  for (const auto& [column, parts] : parts_seen) {
    expect(std::ssize(parts) == all, "the x of {} was multiplied by {} of {} parts", job_id, parts.size(),
           all);
  }
  probe("audit.x_met_every_row");
}

}  // namespace farsolve::simulation
