#pragma once

#include "codec/slabs/cut.hpp"
#include "job/protocol/wire.hpp"
#include "tests/simulation/calls.hpp"

namespace farsolve::simulation {

// Keeps the products with A that reach a job's coordinator or its helpers until the job has ended, to show
// that its very x was multiplied by every row.
class PassAuditor {
 public:
  void on_record(const pb::Job& job, const codec::Cut* cut);
  void on_event(const Event& event);
  void forget_job_table() { shared_.clear(); }
  void check_result(const std::string& job_id, const System& system, const Buffer& x) const;

 private:
  struct Product {
    Buffer x;
    std::vector<Index> parts;
    std::optional<Buffer> sums;  // not for the adjoint
    bool is_doubled = false, has_company = false;
    std::uint64_t factors = 0;        // if they are low-rank ones
    Index columns = 0;                // of a product with the adjoint, whose scaling follows them
    const codec::Cut* cut = nullptr;  // once x is in the user's order
  };
  struct Job {
    std::string matrix;
    Address rides_with;  // its coordinator, while it may share the passes of others on its matrix
    bool has_ended = false;
    const codec::Cut* cut = nullptr;
    Index strips = 0;  // if it has one
    std::vector<Product> products;
  };

  void keep(Epoch epoch, const Address& receiver, bool is_helper, Product product);
  template <numeric::Entry E>
  std::vector<Index> parts_that_are_right(const System& system, const Product& product) const;
  template <numeric::Entry E>
  static std::vector<Index> parts_that_are_right(const System& system, const Product& product,
                                                 const numeric::Scaling& scaling);
  template <numeric::Entry E>
  static std::vector<Index> strips_that_are_right(const System& system, const Product& product,
                                                  const numeric::Scaling& scaling);

  std::map<std::string, Job> jobs_;
  std::map<Epoch, std::pair<std::string, Address>> epochs_;  // the job, and its coordinator
  std::map<std::array<Index, 3>, Buffer> shared_;  // by epoch, stream and pass, as its root gave it out
  std::map<Epoch, std::uint64_t> factors_;         // of low-rank attempts
  std::map<std::uint64_t, std::set<std::string>> scalings_;  // of their analyses, encoded
  Calls<job::wire::ReadParts> readings_;
};

}  // namespace farsolve::simulation
