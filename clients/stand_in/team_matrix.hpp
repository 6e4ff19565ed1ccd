#pragma once

#include "clients/stand_in/local_verdict.hpp"
#include "clients/stand_in/piece_product.hpp"
#include "numeric/system/remote_system.hpp"

namespace farsolve::stand_in {

// Products and solves with a matrix in the program's own processes, as the verdict asks for them. The root
// gives the orders, and the others serve().
template <numeric::Scalar T>
class TeamMatrix {
 public:
  using E = numeric::EntryOf<T>;
  using Op = numeric::Op;
  // What the program's array has. With factors, P·L·U stands for A, and P·|L|·|U| for |A|. That is no
  // smaller, and bounds their own rounding too.
  enum class Holds { matrix, factors };

  TeamMatrix(const RealLu& lu, Holds holds, Index loads);

  // These three are for every process. The results are the root's.
  numeric::Scaling scaling(Op op);
  void read(const Piece& b, Index first, Index columns, numeric::View<E> into);
  void write(numeric::View<const E> x, Index first, Index columns, const Piece& b);

  // Whose matrix is op(A).
  numeric::RemoteSystem<E> system(Op op, const numeric::Scaling& scaling);
  void dismiss() { order(Task::none, Op::plain, 0); }
  void serve() {
    while (obey({})) continue;
  }

 private:
  using Wide = numeric::Wide;
  using Value = decltype(numeric::widened(E()));
  using Sum = WideSum<E>;
  using Part = typename PieceProduct<T>::Part;
  // Products with the factors are never rough, since their terms can be far larger than those of A.
  enum class Task { none, multiply, multiply_roughly, solve };
  using Order = std::array<double, 3>;

  static numeric::View<T> view(const Piece& piece);
  void broadcast(Index columns);
  void fold(Index columns, Team::Fold how);
  void order(Task task, Op op, Index columns) { obey({double(task), double(op), double(columns)}); }
  bool obey(Order order);
  void apply(Task task, Op op, Index columns, const auto& input, const auto& output);
  void multiply(Part part, Op op, Index columns, bool is_rough = false);
  void multiply_by_factors(Op op, Index columns);
  void put(Index first, Index columns, const Piece& piece) const;
  void get(const Piece& piece, Index first, Index columns);

  const RealLu& lu_;
  const Holds holds_;
  const Index n_ = std::ssize(lu_.swaps), width_;
  std::vector<Sum> block_, next_;  // whole columns, in every process
  PieceProduct<T> product_{lu_.a, n_, width_, lu_.team.is_alone()};
};

}  // namespace farsolve::stand_in
