#pragma once

#include <map>

#include "job/passes/input_reader.hpp"
#include "lu/dense/layout/layout.hpp"

namespace farsolve::job {

// Scales the parts that a worker reads, and sends their entries to the holders of the empty tiles. A strip
// has rows of several groups, and each of its tiles has columns of many blocks. Calls throw Failure.
class RowDealer {
 public:
  // The scaling is by positions. All must outlive it.
  RowDealer(Peers& peers, const wire::Prepare& plan, const lu::Layout& layout, const matrix::Shape& shape,
            const wire::InputPass& request, numeric::Scaling scaling);

  // What is gathered of one part until it is sent.
  class Hand {
   public:
    Hand(RowDealer& dealer, Index part);

    bool is_wanted() const { return !shares_.empty(); }
    // Off the loop. With exponents, only the rows are scaled, and by those.
    void take(const matrix::Tile& tile, std::span<const int> exponents);
    // In a fiber. They wait while too much is on its way.
    void send_if_full();
    void send();

   private:
    struct Parcel {
      std::vector<Buffer> pieces;
      std::vector<Index> columns;  // the attempt's, for a strip
    };
    // The part's rows in one group.
    struct Share {
      std::vector<std::pair<Index, Index>> runs;  // of places
      Index height = 0;
      std::vector<Parcel> parcels;  // by order
    };

    template <numeric::Scalar T>
    Buffer scaled(const matrix::Tile& tile, const numeric::Scaling& scaling, const Share& share,
                  std::span<const Index> columns) const;

    RowDealer& dealer_;
    const Index first_row_;
    std::map<Index, Share> shares_;  // by group
    Bytes size_ = 0;
  };

  // Returns once all has arrived.
  void finish();

 private:
  // The column blocks of one row group that one worker is waiting for.
  struct Order {
    WorkerId holder;
    std::vector<Index> blocks;
    std::vector<Index> columns;  // of A
  };
  struct Group {
    std::vector<Order> orders;
    std::vector<Index> order_of_block;  // or -1
  };

  void deliver(WorkerId holder, wire::PartRows rows, std::span<const Buffer> pieces);

  Peers& peers_;
  const wire::Prepare& plan_;
  const lu::Layout& layout_;
  const matrix::Shape& shape_;
  const bool columns_are_scaled_;
  const numeric::Scaling scaling_;
  std::map<Index, Group> groups_;
  std::vector<Index> attempt_columns_;  // by position
  Semaphore in_flight_{kRowBytesInFlight};
  Status delivered_;
  Scope deliveries_;
};

}  // namespace farsolve::job
