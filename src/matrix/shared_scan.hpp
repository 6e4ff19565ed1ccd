#pragma once

#include <list>
#include <map>
#include <memory>

#include "matrix/rows.hpp"
#include "matrix/stretch.hpp"
#include "numeric/system/products.hpp"

namespace farsolve::matrix {

// So many products set out together.
struct Company {
  Index departure = 0, size = 1;
  Seconds patience{};  // for the next of them to come
};

// Products with the same rows, which come at any time. Each read of a part serves all that wait for
// it.
class SharedScan {
 public:
  // The parts of `rows` do not matter. It must outlive this.
  SharedScan(const Rows& rows, Index threads, Bytes memory);

  // By part, as in part_products.hpp. All callers have one scaling. Waits in a fiber, and throws Failure. It
  // waits for its company first. See also Part::shown.
  template <numeric::Entry E>
  std::map<Index, Buffer> multiply(std::span<const Part> parts, const numeric::Scaling& scaling,
                                   const numeric::Matrix<E>& x, numeric::Summation summation, Company company,
                                   Stretch stretch = {});
  static bool has_own_kernel(numeric::Summation summation) {
    return summation == numeric::Summation::doubled || is_by_factors(summation);
  }

 private:
  struct Product {
    Buffer x;
    numeric::Summation summation;
    Stretch stretch;
    std::map<Index, Part> unclaimed;
    std::map<Index, Buffer> results;
    std::map<Index, Digest> shown;  // by the read that gave those

    bool shares_reads_with(const Product& other) const {
      return kernel() == other.kernel() && stretch == other.stretch;
    }
    numeric::Summation kernel() const {
      return has_own_kernel(summation) ? summation : numeric::Summation::working;
    }
  };
  // Each of the parts is wanted by each of the products.
  struct Group {
    std::vector<Part> parts;
    std::vector<std::shared_ptr<Product>> products;
  };

  struct Arrivals {
    Index count = 0;
    Instant last{};
  };

  void await_company(Company company, Index first_part, Stretch stretch);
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
  std::map<std::array<Index, 3>, Arrivals> arrivals_;  // by departure, first part and first band
  Signal changed_, arrived_;
};

}  // namespace farsolve::matrix
