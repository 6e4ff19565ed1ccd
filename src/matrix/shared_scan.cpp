#include "matrix/shared_scan.hpp"

#include "core/probe.hpp"
#include "matrix/near_products.hpp"
#include "matrix/part_products.hpp"

namespace farsolve::matrix {
namespace {

// With fewer, the time goes on bringing X from memory.
constexpr Index kRowsPerGroup = 96;
constexpr Index kMemoryPerScan = 20;

Index parts_per_group(const Shape& shape, Bytes room) {
  return std::max<Index>(1, std::min(kRowsPerGroup, room / shape.row_size()) / shape.rows.largest());
}

}  // namespace

// One group is read while each thread works on another.
SharedScan::SharedScan(const Rows& rows, Index threads, Bytes memory)
    : rows_(rows),
      most_groups_(threads + 1),
      parts_per_group_(parts_per_group(rows.shape(), memory / kMemoryPerScan / most_groups_)) {}

// Until its own product is complete, a caller works for whichever is next.
template <numeric::Entry E>
std::map<Index, Buffer> SharedScan::multiply(std::span<const Part> parts, const numeric::Scaling& scaling,
                                             const numeric::Matrix<E>& x, numeric::Summation summation,
                                             Company company, Stretch stretch) {
  if (parts.empty()) return {};
  await_company(company, parts[0].index, stretch);
  const auto own = std::make_shared<Product>(Product{x.buffer(), summation, stretch});
  for (const Part& part : parts) own->unclaimed.emplace(part.index, part.showing(nullptr));
  const auto complete = [&, count = own->unclaimed.size()] { return own->results.size() == count; };
  products_.push_back(own);
  const std::shared_ptr<void> leave(nullptr, [&](void*) { products_.remove(own); });
  changed_.notify();
  for_each_index(most_groups_, most_groups_, [&](Index) {
    for (;;) {
      changed_.wait([&] { return complete() || has_work(); });
      if (complete()) return;
      const Group group = claim();
      const std::shared_ptr<void> done(nullptr, [&](void*) { release(group); });
      work_on<E>(group, scaling);
    }
  }).value();
  for (const Part& part : parts) {
    if (part.shown) *part.shown = own->shown.at(part.index);
  }
  return own->results;
}

// Products that came one by one would keep the scan going for ever, each with a few columns.
void SharedScan::await_company(Company company, Index first_part, Stretch stretch) {
  if (company.size <= 1) return;
  Arrivals& arrivals = arrivals_[{company.departure, first_part, stretch.first_band}];
  arrivals = {arrivals.count + 1, now()};
  const auto is_whole = [&] { return arrivals.count >= company.size; };
  if (is_whole()) return arrived_.notify();
  for (Index seen = 0; std::exchange(seen, arrivals.count) != arrivals.count;) {
    if (arrived_.wait_for(arrivals.last + company.patience - now(), is_whole))
      return probe("matrix.waited_for_company");
  }
}

bool SharedScan::has_work() const {
  return groups_ < most_groups_ &&
         std::ranges::any_of(products_, [](const auto& product) { return !product->unclaimed.empty(); });
}

// For the product that lacks least. The scan goes round, so a later product takes up what it missed.
SharedScan::Group SharedScan::claim() {
  const auto leader = std::ranges::min(products_, {}, [](const auto& product) {
    return std::pair(product->unclaimed.empty(), product->unclaimed.size());
  });
  Group group;
  while (!leader->unclaimed.empty() && std::ssize(group.parts) < parts_per_group_) {
    const auto next = leader->unclaimed.lower_bound(next_part_);
    const Part part = (next == leader->unclaimed.end() ? leader->unclaimed.begin() : next)->second;
    std::vector<std::shared_ptr<Product>> wanting;
    std::ranges::copy_if(products_, std::back_inserter(wanting), [&](const auto& product) {
      return product->unclaimed.contains(part.index) && product->shares_reads_with(*leader);
    });
    if (!group.parts.empty() && wanting != group.products) break;
    group.products = wanting;
    group.parts.push_back(part);
    for (const auto& product : wanting) product->unclaimed.erase(part.index);
    next_part_ = part.index + 1;
  }
  ++groups_;
  return group;
}

// If its caller failed or was cancelled, another does the work again.
void SharedScan::release(const Group& group) {
  for (const auto& product : group.products) {
    for (const Part& part : group.parts) {
      if (!product->results.contains(part.index)) product->unclaimed.emplace(part.index, part);
    }
  }
  --groups_;
  changed_.notify();
}

template <numeric::Entry E>
void SharedScan::work_on(const Group& group, const numeric::Scaling& scaling) {
  if (group.products.size() > 1) probe("matrix.shared_a_read");
  const Stretch stretch = group.products[0]->stretch;
  const Index cols = stretch.cols(rows_.shape().n);
  std::vector<numeric::View<const E>> xs;
  for (const auto& product : group.products)
    xs.push_back(numeric::Matrix<E>(product->x, cols, product->x.size() / (cols * Bytes(sizeof(E)))));
  const bool only_signed = std::ranges::all_of(group.products, [](const auto& product) {
    return product->summation == numeric::Summation::only_signed;
  });
  const numeric::Summation kernel = group.products[0]->kernel();
  std::map<Index, Digest> shown;
  std::vector<Part> parts;
  for (const Part& part : group.parts)
    parts.push_back(part.showing(is_by_factors(kernel) ? nullptr : &shown[part.index]));
  const std::vector<Buffer> results =
      is_by_factors(kernel) ? multiply_nearly<E>(rows_, parts, scaling, xs, kernel, stretch)
      : kernel == numeric::Summation::doubled
          ? multiply_doubled<E>(rows_, parts, scaling, xs, stretch)
          : multiply_together<E>(rows_, parts, scaling, xs, only_signed, stretch);
  for (auto result = results.begin(); const Part& part : group.parts) {
    for (const auto& product : group.products)
      product->results[part.index] = *result++, product->shown[part.index] = shown[part.index];
  }
}

#define INSTANTIATE(E)                                                                                     \
  template std::map<Index, Buffer> SharedScan::multiply<E>(std::span<const Part>, const numeric::Scaling&, \
                                                           const numeric::Matrix<E>&, numeric::Summation,  \
                                                           Company, Stretch);
using numeric::Complex;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::matrix
