#pragma once

#include "matrix/rows.hpp"
#include "matrix/stretch.hpp"
#include "numeric/system/products.hpp"

// Products with a coded matrix by its tiles' own factors, wherever those claim to be good to nearly the last
// bit. That spares most of the decoding. See numeric::Summation::near. Calls wait in a fiber, and throw
// Failure.
namespace farsolve::matrix {

// As multiply_together() in part_products.hpp, but the last bits of a product depend on the others.
template <numeric::Entry E>
std::vector<Buffer> multiply_nearly(const Rows& rows, std::span<const Part> parts,
                                    const numeric::Scaling& scaling,
                                    std::span<const numeric::View<const E>> xs, numeric::Summation summation,
                                    Stretch stretch = {});

// Adds the terms of a stretch to doubled sums, which have a column for each of the X's.
template <numeric::Entry E>
void add_nearly(const Rows& rows, const Part& part, const numeric::Scaling& scaling,
                std::span<const numeric::View<const E>> xs, numeric::Summation summation, Stretch stretch,
                const numeric::Products<E>& sums);

template <numeric::Entry E>
using TakeSums = std::function<void(Index first_row, const numeric::Products<E>&)>;

// The part's terms of Sᴴ·Y: as sums where factors serve, and else as the exact entries, in tiles that may
// have only some of its rows.
template <numeric::Entry E>
void multiply_adjoint_nearly(const Rows& rows, const Part& part, const numeric::Scaling& scaling,
                             numeric::In<E> y, const TileVisitor& take_tile, const TakeSums<E>& take_sums);

}  // namespace farsolve::matrix
