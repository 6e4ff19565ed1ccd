#include "codec/decoder.hpp"

#include "codec/base/default_arithmetic.hpp"
#include "codec/low_rank/factor_code.hpp"

namespace farsolve::codec {
namespace {

// An encoder's terms come to a few times its entries, and their rounding is in the error that it states.
constexpr int kSpareBitsOfTerms = 5;

// The stated error is that of the prediction, in which huge terms that cancel can swallow another. A product
// takes the terms in another order, so their rounding counts too.
std::int8_t log_error_in_any_order(std::int8_t stated, double terms) {
  const int of_terms = int(biased_exponent(terms)) - kExponentBias - kFractionBits - kSpareBitsOfTerms;
  return std::int8_t(std::clamp<int>(of_terms, stated, kUnknownError));
}

}  // namespace

Result<Outline> outline_of(std::string_view coded) {
  return capture([&] {
    ByteReader bytes(coded);
    const Shape shape = read_header(bytes);
    return Outline{shape, kOutlineBytes + bytes.read<std::uint32_t>()};
  });
}

Decoder::Decoder(const Kernels& kernels) : kernels_(kernels), integers_(kernels), residual_(kernels) {}

Status Decoder::decode(std::string_view coded, Tile into, Index most_rows) {
  require(into.stride >= into.shape.row_numbers(), "a tile's rows do not overlap");
  const DefaultArithmetic arithmetic;
  return capture([&] {
    ByteReader rest(coded);
    expect(read_header(rest) == into.shape, "it has the shape of its place in the matrix");
    ByteReader tree(rest.field());
    walk(tree, {.shape = into.shape}, [&](const Piece& piece, const Factors* factors) {
      const Tile place = into.block(piece.row, piece.col, piece.shape.rows, piece.shape.cols);
      const Index rows = std::clamp<Index>(most_rows - piece.row, 0, piece.shape.rows);
      if (piece.part == Part::whole) return decode_leaf(rest, factors, place, rows);
      const Tile part{part_.reserve(piece.shape.numbers()), piece.shape, piece.shape.cols};
      decode_leaf(rest, factors, part, rows);
      for (Index i = 0; i < rows; ++i) {
        double* const row = place[i] + (piece.part == Part::imaginary);
        for (Index j = 0; j < piece.shape.cols; ++j) row[2 * j] = part[i][j];
      }
    });
    tree.expect_end(), rest.expect_end();
  });
}

Status Decoder::check(std::string_view coded, Tile into) {
  checks_errors_ = true;
  const Status decoded = decode(coded, into);
  return checks_errors_ = false, decoded;
}

Status Decoder::for_each_piece(std::string_view coded, Shape shape, const Serves& serves,
                               const PieceVisitor& visit) {
  return capture([&] {
    ByteReader rest(coded);
    expect(read_header(rest) == shape, "it has the shape of its place in the matrix");
    ByteReader tree(rest.field());
    std::optional<DefaultArithmetic> arithmetic(std::in_place);
    const auto show = [&](const Piece& piece, const Factors* factors, std::span<const double> numbers) {
      arithmetic.reset(), visit(piece, factors, numbers), arithmetic.emplace();
    };
    walk(tree, {.shape = shape}, [&](const Piece& piece, const Factors* factors) {
      if (factors && serves(piece, *factors)) return rest.field(), rest.field(), show(piece, factors, {});
      if (!factors && ByteReader(rest).read<Form>() == Form::zeros) return void(rest.read<Form>());
      const Tile exact{part_.reserve(piece.shape.numbers()), piece.shape, piece.shape.row_numbers()};
      decode_leaf(rest, factors, exact, piece.shape.rows);
      show(piece, nullptr, {exact.data, std::size_t(piece.shape.numbers())});
    });
    tree.expect_end(), rest.expect_end();
  });
}

Result<std::vector<Leaf>> Decoder::factors(std::string_view coded) {
  const DefaultArithmetic arithmetic;
  return capture([&] {
    ByteReader bytes(coded);
    const Shape shape = read_header(bytes);
    ByteReader tree(bytes.field());
    std::vector<Leaf> leaves;
    walk(tree, {.shape = shape}, [&](const Piece& piece, const Factors* factors) {
      leaves.push_back({piece, factors ? std::optional(*factors) : std::nullopt});
    });
    tree.expect_end();
    return leaves;
  });
}

void Decoder::walk(ByteReader& tree, const Piece& piece, const Visit& visit) {
  switch (const Node node = tree.read<Node>()) {
    case Node::unpredicted:
      return visit(piece, nullptr);
    case Node::predicted:
    case Node::measured: {
      factors_.shape = piece.shape;
      integers_.start(tree);
      const double terms = read_factors(integers_, kernels_, factors_);
      integers_.finish();
      factors_.log_error = node == Node::measured ? tree.read<std::int8_t>() : kUnknownError;
      if (!checks_errors_) factors_.log_error = log_error_in_any_order(factors_.log_error, terms);
      return visit(piece, &factors_);
    }
    case Node::quarters:
      expect(piece.can_be_quartered(), "only pieces of 32 rows and columns or more have quarters");
      for (const Piece& quarter : piece.quarters()) walk(tree, quarter, visit);
      return;
    case Node::apart:
      expect(piece.shape.parts == 2, "only complex pieces have two parts");
      for (const Piece& part : piece.parts()) walk(tree, part, visit);
      return;
  }
  expect(false, "its nodes are of known kinds");
}

void Decoder::decode_leaf(ByteReader& rest, const Factors* factors, Tile into, Index rows) {
  if (factors == nullptr) return plain_.read(rest, into);
  integers_.start(rest),
      residual_.read(integers_, *factors, into.block(0, 0, rows, into.shape.cols), checks_errors_);
  if (rows == into.shape.rows) integers_.finish();
}

}  // namespace farsolve::codec
