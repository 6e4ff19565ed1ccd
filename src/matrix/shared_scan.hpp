#pragma once

#include <list>
#include <map>
#include <memory>

#include "matrix/rows.hpp"

namespace farsolve::matrix {

// Products with the same rows, which come at any time. Each read of a part serves all that wait for
// it.
class SharedScan {
 public:
  // The parts of `rows` do not matter. It must outlive this.
  SharedScan(const Rows& rows, Index threads, Bytes memory);

  // By part: its rows of R·A·X, followed by those of R·|A|·|X|. All callers have one scaling. Waits in a
  // fiber, and throws Failure. For a few times as long as a read takes, it waits for its `company`: so many
  // callers, itself included.
  template <numeric::Entry E>
  std::map<Index, Buffer> multiply(std::span<const Part> parts, const numeric::Scaling& scaling,
                                   const numeric::Matrix<E>& x, Index company = 1);

 private:
  struct Product {
    Buffer x;
    std::map<Index, Part> unclaimed;
    std::map<Index, Buffer> results;
  };
  // Each of the parts is wanted by each of the products.
  struct Group {
    std::vector<Part> parts;
    std::vector<std::shared_ptr<Product>> products;
  };

  void await_company(Index company, Bytes size);
  bool has_work() const;
  Group claim();
  void release(const Group& group);
  template <numeric::Entry E>
  void work_on(const Group& group, const numeric::Scaling& scaling);

  const Rows& rows_;
  const Index most_groups_, parts_per_group_;
  std::list<std::shared_ptr<Product>> products_;
  Index groups_ = 0;  // under way
  Index next_part_ = 0;
  Index arrivals_ = 0, departures_ = 0;  // of callers since the last whole company, and of groups of them
  Signal changed_, departed_;
};

}  // namespace farsolve::matrix
