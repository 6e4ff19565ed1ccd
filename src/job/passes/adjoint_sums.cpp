#include "job/passes/adjoint_sums.hpp"

#include <cmath>
#include <ranges>

#include "core/validation.hpp"
#include "numeric/system/adjoint_products.hpp"

namespace farsolve::job {
namespace {

using numeric::Matrix;
using numeric::Products;
using numeric::Summation;

// A smaller slice is not worth its messages.
constexpr Bytes kLeastSlice = 64 * kKiB;
constexpr Index kLeastGroup = 4;
// A second adder would wait for the same paused readers as the first, so a pause is waited out.
constexpr Lateness::Rule kLateAdder[]{{2, 1.5, Seconds(2.5)}};

template <numeric::Entry E>
Products<E> fetch(Peers& peers, WorkerId worker, const wire::FetchSums& request) {
  const With<wire::SumsShape> reply = peers.call_revocably<wire::SumsShape>(worker, request).value();
  validate(is_below(reply.message.columns(), reply.payload.size() + 1),
           "sums have the columns that they claim");
  return unpack<E>(reply.payload, request.end_row() - request.first_row(), reply.message.columns(),
                   reply.message.doubled() ? Summation::doubled : Summation::working);
}

// From the one of the group whose turn it is, or from the next.
template <numeric::Entry E>
Products<E> fetch_from_adder(Peers& peers, const wire::Holders& group, const wire::FetchSums& request,
                             Lateness& lateness) {
  const auto adder = [&](Index i) { return group.workers(int((request.turn() + i) % group.workers_size())); };
  // Sums without a name are gone once they have been fetched, so a second adder would rob the first.
  if (request.sums().empty()) return fetch<E>(peers, adder(0), request);
  Products<E> sums;
  const auto ask = [&](WorkerId worker) { return sums = fetch<E>(peers, worker, request), Buffer(); };
  peers.ask_any(std::array{adder(0), adder(1)}, {kUntilDone, kUntilDone, &lateness}, ask).value();
  lateness.note_answer();
  return sums;
}

template <numeric::Entry E>
bool have_one_width(const Products<E>& one, const Products<E>& other) {
  return one.signed_sum.cols == other.signed_sum.cols && one.remainder.cols == other.remainder.cols;
}

template <numeric::Entry E>
Products<E> total_of(const std::vector<Products<E>>& shares) {
  for (const Products<E>& share : shares)
    validate(have_one_width(share, shares[0]), "all sums have one shape");
  Products<E> total;
  offload(Lane::step, [&] { total = numeric::sum_of<E>(shares); });
  return total;
}

}  // namespace

template <numeric::Entry E>
Products<E> gather_sums(Peers& peers, Stream stream, Index pass, std::span<const Reading> readings,
                        numeric::In<E> y, Summation summation) {
  wire::FetchSums common;
  std::vector<WorkerId> readers;
  for (const Reading& reading : readings) readers.push_back(reading.reader), common.add_sums(reading.number);
  std::ranges::sort(readers, {}, [&](WorkerId worker) { return std::pair(peers[worker].site(), worker); });
  readers.erase(std::ranges::unique(readers).begin(), readers.end());
  const Index width = std::max<Index>(kLeastGroup, std::ceil(std::sqrt(readers.size())));
  common.set_epoch(stream.epoch);
  common.set_stream(stream.number);
  common.set_pass(pass);
  for (Index i = 0; i < std::ssize(readers); ++i) {
    if (i % width == 0) common.add_groups();
    common.mutable_groups()->rbegin()->add_workers(readers[i]);
  }
  const Bytes size = y.rows * y.cols * bytes_per_sum<E>(summation);
  const Index slices = std::clamp<Index>(size / kLeastSlice, 1, std::min(width, y.rows));
  const Products<E> sums{
      {y.rows, y.cols}, {y.rows, y.cols}, {y.rows, summation == Summation::doubled ? y.cols : 0}};
  Lateness lateness(slices, kLateAdder);
  for_each_index(slices, slices, [&](Index turn) {
    wire::FetchSums request = common;
    const Index first = y.rows * turn / slices, end = y.rows * (turn + 1) / slices;
    request.set_first_row(first), request.set_end_row(end), request.set_turn(turn + stream.number);
    const auto& group = common.groups(int(request.turn() % common.groups_size()));
    const Products<E> slice = slices == 1 ? fetch<E>(peers, peers.self(), request)
                                          : fetch_from_adder<E>(peers, group, request, lateness);
    validate(have_one_width(slice, sums), "the sums have the shape of y");
    place_rows<E>(slice, sums, std::views::iota(first, end));
  }).value();
  return sums;
}

void AdjointSums::end(const wire::Shared& pass) {
  validate(is_stream(peers_, pass.stream()), "a stream is a peer's");
  if (pass.pass() >= latest_[pass.stream()].pass) latest_[pass.stream()] = {pass.pass()};
  kept_.notify();
}

With<wire::SumsShape> AdjointSums::serve(const wire::FetchSums& request) {
  validate(is_below(request.first_row(), request.end_row()) && request.end_row() <= shape_.n &&
               request.turn() >= 0,
           "a slice is in the sums");
  return with_entry(shape_.dtype, [&]<class E>(E) {
    const Products<E> sums = request.groups().empty() ? own_rows<E>(request) : add_up<E>(request);
    With<wire::SumsShape> reply{{}, pack(sums)};
    reply.message.set_columns(sums.signed_sum.cols);
    reply.message.set_doubled(sums.remainder.cols > 0);
    return reply;
  });
}

template <numeric::Entry E>
Products<E> AdjointSums::own_rows(const wire::FetchSums& request) {
  validate(is_stream(peers_, request.stream()), "a stream is a peer's");
  Kept& kept = latest_[request.stream()];
  kept_.wait([&] { return kept.pass >= request.pass(); });
  if (kept.pass > request.pass() || kept.rows_left <= 0)
    throw Failure(error(Code::unavailable, "the sums of pass {} are gone", request.pass()));
  const Index first = request.first_row(), end = request.end_row();
  std::vector<Products<E>> slices;
  for (const auto& [name, sums] : kept.sums) {
    if (!request.sums().empty() && std::ranges::count(request.sums(), name) == 0) continue;
    const Products<E>& all = std::get<Products<E>>(sums);
    slices.push_back(
        {Matrix<E>::copy_of(all.signed_sum.row_range(first, end)),
         Matrix<double>::copy_of(all.absolute_sum.row_range(first, end)),
         all.remainder.cols > 0 ? Matrix<E>::copy_of(all.remainder.row_range(first, end)) : Matrix<E>()});
  }
  if (request.sums().empty() && (kept.rows_left -= end - first) <= 0) kept.sums.clear();
  validate(!slices.empty(), "sums are asked of a worker that has made them");
  return slices.size() == 1 ? slices[0] : total_of(slices);
}

// From the workers of one group, or from one worker in each of several.
template <numeric::Entry E>
Products<E> AdjointSums::add_up(const wire::FetchSums& request) {
  for (const wire::Holders& group : request.groups())
    validate(!group.workers().empty() && all_below(group.workers(), peers_.size()), "sums come from peers");
  const bool is_one_group = request.groups_size() == 1;
  std::vector<Products<E>> shares(is_one_group ? request.groups(0).workers_size() : request.groups_size());
  Lateness lateness(std::ssize(shares), kLateAdder);
  for_each_index(std::ssize(shares), std::ssize(shares), [&](Index i) {
    wire::FetchSums further = request;
    further.clear_groups();
    const wire::Holders& group = request.groups(is_one_group ? 0 : int(i));
    if (!is_one_group) *further.add_groups() = group;
    shares[i] = is_one_group ? fetch<E>(peers_, group.workers(int(i)), further)
                             : fetch_from_adder<E>(peers_, group, further, lateness);
  }).value();
  return total_of(shares);
}

#define INSTANTIATE(E)                                                                                 \
  template Products<E> gather_sums<E>(Peers&, Stream, Index, std::span<const Reading>, numeric::In<E>, \
                                      Summation);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::job
