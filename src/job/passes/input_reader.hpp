#pragma once

#include <functional>
#include <map>
#include <vector>

#include "farsolve/helpers.pb.h"
#include "job/passes/adjoint_sums.hpp"
#include "job/passes/broadcast.hpp"
#include "job/protocol/packed_products.hpp"
#include "job/protocol/services.hpp"
#include "matrix/shared_scan.hpp"
#include "matrix/strip_shares.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::job {

// A worker goes on reading while this much of its rows waits for others that are slow or paused.
inline constexpr Bytes kRowBytesInFlight = 48 * kMiB;

// A worker's part in the passes over the stored input: it reads the parts that lie on its own disk.
// A pass whose results must be added up spreads and returns along a tree.
class InputReader {
 public:
  // This worker's share of a pass along the tree: what the method of factorising makes of the rows.
  using Load = std::function<With<wire::InputRead>(const wire::InputPass&, const Buffer& payload)>;

  // `scaling` must outlive it, and be set by a pass before the first product.
  InputReader(const Services& services, Peers& peers, Epoch epoch, matrix::Rows rows,
              const std::optional<numeric::Scaling>& scaling, Load load);

  const matrix::Rows& rows() const { return rows_; }
  // Then a pass that equilibrates fills no tile, and the products are in the scaling of an ADOPT_SCALING.
  void detach_from_factors() { scaling_ = &own_scaling_; }
  // Brings this worker's parts into the page cache, until the first product is asked for.
  void read_ahead();
  // The same for parts of others that it will be asked for.
  void expect(std::vector<matrix::Part> parts);
  With<wire::InputRead> pass(const wire::InputPass& request, const Buffer& payload);
  AdjointSums& adjoint_sums() { return adjoint_sums_; }
  // A product comes with its proof: see proof.hpp.
  With<wire::PartsRead> read_parts(const wire::ReadParts& request, const Buffer& payload);
  void take_share(const wire::StripShare& message, Buffer sums);
  Broadcast& broadcast() { return broadcast_; }
  // At which it has searched its own rows for neighbours, but for any pause; or zero.
  double reading_bytes_per_s() const { return reading_bytes_per_s_; }

 private:
  using Results = std::map<Index, Buffer>;  // by part
  matrix::Stretch stretch_of(const wire::ReadParts& request) const;
  template <numeric::Entry E>
  Results multiply(const matrix::Rows& rows, const numeric::Scaling& scaling, const Buffer& x_bytes,
                   const wire::ReadParts& request);
  template <numeric::Entry E>
  Results multiply_with_twins(const matrix::Rows& rows, const numeric::Scaling& scaling,
                              const Buffer& x_bytes, const wire::ReadParts& request,
                              const wire::Premises& premises);
  template <numeric::Entry E>
  Results find_neighbours(const matrix::Rows& rows, const Buffer& encoded_balancing);
  template <numeric::Entry E>
  Results measure_rows(const matrix::Rows& rows, const Buffer& encoded_scaling) const;
  With<wire::InputRead> own_share(const wire::InputPass& request, const Buffer& payload);
  With<wire::InputRead> equilibrate(const wire::InputPass& request) const;
  // By positions: that of the products, or one that a request has brought.
  numeric::Scaling stored_scaling() const;
  numeric::Scaling stored_scaling(std::string_view encoded) const;
  With<wire::InputRead> measure_columns(const wire::InputPass& request, const Buffer& encoded_scaling) const;
  template <numeric::Entry E>
  void multiply_adjoint(const matrix::Rows& rows, const numeric::Scaling& scaling, const Buffer& y_bytes,
                        const wire::ReadParts& request);
  matrix::Rows rows_with(const wire::PlacedParts& orphans) const;
  With<wire::InputRead> pass_on(wire::InputPass request, const std::vector<WorkerId>& branch,
                                const Buffer& payload);

  const Services& services_;
  Peers& peers_;
  const Epoch epoch_;
  const matrix::Rows rows_;
  const std::uint64_t order_;                     // its checksum
  std::map<Index, const matrix::Part*> planned_;  // those, by index
  std::optional<numeric::Scaling> own_scaling_;
  const std::optional<numeric::Scaling>* scaling_;
  const Load load_;
  Broadcast broadcast_{peers_};
  matrix::SharedScan scan_{rows_, services_.directory.self().threads, services_.directory.self().memory};
  matrix::StripShares shares_;
  AdjointSums adjoint_sums_{peers_, rows_.shape()};
  double reading_bytes_per_s_ = 0;
  Scope reading_ahead_{services_.runtime}, expecting_{services_.runtime};
};

}  // namespace farsolve::job
