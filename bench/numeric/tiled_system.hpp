#pragma once

#include <filesystem>
#include <fstream>

#include "bench/numeric/system.hpp"

namespace farsolve::bench {

// Of a variant like levels=1,tolerance=3e-4.
low_rank::skeleton::Options skeleton_options_of(const std::string& variant);

// An example as the factorisation sees it, with a finer copy that stands for A, which is never stored.
template <Entry E>
class TiledSystem {
 public:
  using T = LowPrecision<E>;

  // `kept`, unless empty, is a file that has it, or is to have it.
  TiledSystem(const examples::Example& example, Cases cases, Index width, const std::filesystem::path& kept)
      : for_each(std::bind_front(side_by_side, cases.threads)) {
    if (!kept.empty() && exists(kept)) {
      load(example.n(), kept);
      return;
    }
    cases.unstored = true;
    const System<E> system(example, cases);
    const low_rank::Analysis analysis = low_rank::analyse(system.a, width);
    tiling = analysis.tiling;
    b_ = analysis.into_tiled<E>(Op::plain, scaled(analysis.scaling, system.b));
    fine_ = low_rank::compress_all(system.a, analysis, {.tolerance = 1e-4});
    if (!kept.empty()) save(kept);
  }

  low_rank::skeleton::TiledMatrix rough(low_rank::Accuracy accuracy) const {
    std::vector<low_rank::Accuracy> by_strip(tiling.blocks());
    for_each(tiling.blocks(), [&](Index i) {
      by_strip[i] =
          low_rank::accuracy_beside<T>(fine_[i][i].template unpack<T>(0).right, tiling.blocks(), accuracy);
    });
    low_rank::skeleton::TiledMatrix matrix = fine_;
    for_each(tiling.blocks(), [&](Index j) {
      for (Index i = 0; i < tiling.blocks(); ++i) {
        if (i == j) continue;
        const low_rank::Tile<T> tile = compress(fine_[j][i].template unpack<T>(0), by_strip[i]);
        matrix[j][i] = low_rank::PackedTiles::pack<T>({&tile, 1}, by_strip[i]);
      }
    });
    return matrix;
  }

  // Of flexible GMRES on the finer copy, until the residual is 1e-9 of b, with the last one in part;
  // or kMostIterations.
  double iterations(const low_rank::TiledLu<T>& lu) const {
    std::vector<Matrix<E>> images;  // orthonormal, of the directions so far
    const auto residual = Matrix<E>::copy_of(b_);
    const double target = 1e-9 * norm(b_);
    for (bool stalled = false; std::ssize(images) < kMostIterations;) {
      const Matrix<T> direction(b_.rows, 1);
      const double size = norm(residual);
      for (Index i = 0; i < b_.rows; ++i)
        direction(i, 0) = T(stalled ? images.back()(i, 0) : residual(i, 0) / size);
      lu.solve(Op::plain, direction);
      const Matrix<E> image = multiply(widened(direction));
      for (const Matrix<E>& earlier : images) project_out(earlier, image);
      const double length = norm(image);
      for (Index i = 0; i < b_.rows; ++i) image(i, 0) /= length;
      project_out(images.emplace_back(image), residual);
      stalled = norm(residual) > 0.9 * size;
      const double share = std::log(size / target) / std::log(size / norm(residual));
      if (0 <= share && share <= 1) return double(images.size() - 1) + share;
    }
    return kMostIterations;
  }

  const low_rank::skeleton::ForEach for_each;
  low_rank::Tiling tiling;

 private:
  static constexpr Index kMostIterations = 60;

  static Matrix<E> scaled(const Scaling& scaling, Matrix<E> b) {
    for (Index i = 0; i < b.rows; ++i) b(i, 0) *= std::ldexp(1.0, scaling.row_exponents[i]);
    return b;
  }
  static Matrix<E> widened(const Matrix<T>& a) {
    const Matrix<E> wide(a.rows, a.cols);
    std::copy_n(a.data, a.rows * a.cols, wide.data);
    return wide;
  }
  static Matrix<E> dot(const Matrix<E>& x, const Matrix<E>& y) {
    return low_rank::product<E>(low_rank::adjoint<E>(x), y);
  }
  static double norm(const Matrix<E>& x) { return std::sqrt(std::real(dot(x, x)(0, 0))); }
  static void project_out(const Matrix<E>& unit, const Matrix<E>& x) {
    low_rank::multiply<E>(x, Accumulation::subtract, unit, dot(unit, x));
  }

  // −A·x
  Matrix<E> multiply(const Matrix<E>& x) const {
    const auto y = Matrix<E>::zeros(x.rows, 1);
    const auto rows = [&](const Matrix<E>& v, Index i) {
      return v.row_range(tiling.starts[i], tiling.starts[i + 1]);
    };
    for_each(tiling.blocks(), [&](Index i) {
      for (Index j = 0; j < tiling.blocks(); ++j) {
        const low_rank::Tile<T> tile = fine_[j][i].template unpack<T>(0);
        const Matrix<E> inner = tile.left ? low_rank::product<E>(widened(tile.right), rows(x, j))
                                          : Matrix<E>::copy_of(rows(x, j));
        low_rank::multiply<E>(rows(y, i), Accumulation::subtract, widened(tile.row_factor()), inner);
      }
    });
    return y;
  }

  void save(const std::filesystem::path& path) const {
    std::ofstream file(path, std::ios::binary);
    const auto write = [&](const Buffer& bytes) { file << bytes.size() << ' ' << bytes.view(); };
    write(tiling.encode()), write(b_.buffer());
    for (const auto& column : fine_) {
      for (const low_rank::PackedTiles& tile : column) write(tile.bytes());
    }
  }

  void load(Index n, const std::filesystem::path& path) {
    std::ifstream file(path, std::ios::binary);
    const auto read = [&] {
      Bytes size = 0;
      (file >> size).ignore();
      const Buffer bytes = Buffer::allocate(size);
      validate(file.read(bytes.as<char>().data(), size).good(), "kept tiles are whole");
      return bytes;
    };
    tiling = low_rank::Tiling::decode(n, read());
    b_ = Matrix<E>(read(), n, 1);
    fine_.resize(tiling.blocks());
    for (auto& column : fine_) {
      while (std::ssize(column) < tiling.blocks()) column.emplace_back(read());
    }
  }

  Matrix<E> b_;
  low_rank::skeleton::TiledMatrix fine_;
};

}  // namespace farsolve::bench
