// An order of columns, and a strip in that order. Three bytes come first: the numbers of rows and of columns,
// and the size of the order's bytes. Whatever is accepted must have one identity, by its tiles or by its
// rows.
#include "codec/order/ordering.hpp"
#include "codec/strips/strip.hpp"
#include "tests/fuzz/support/input.hpp"

namespace farsolve::fuzz {

using namespace codec;

void try_input(std::string_view input) {
  if (input.size() < 3) return;
  const Index height = std::uint8_t(input[0]), n = std::uint8_t(input[1]);
  const std::string_view of_order = input.substr(3, std::uint8_t(input[2]));
  const Result<Order> cols = Order::decode(of_order, n);
  if (!cols || n == 0) return;
  require(Order::decode(cols->encode(), n).value() == cols.value(), "an order survives another coding");

  const std::string_view bytes = input.substr(3 + of_order.size());
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    const Result<CodedStrip> coded = CodedStrip::parse(bytes, {height, &cols.value(), dtype});
    if (!coded) continue;
    const Identity identity("key", height, n, dtype);
    const Order rows = Order::natural(height);
    const Result<Terms> terms = coded->terms(identity, CodedStrip::Lines::rows, rows.members(), one_thread);
    Strip strip(coded->shape());
    require(strip.decode(bytes, one_thread).ok() == terms.ok(), "both ways accept the same");
    if (!terms) continue;
    const Index width = n * numbers_per_entry(dtype);
    std::vector<double> numbers(height * width);
    for (Index i = 0; i < height; ++i) strip.get_row(i, std::span(numbers).subspan(i * width, width));
    require(identity.of_rows(rows.members(), Order::natural(n).members(), numbers) == terms.value(),
            "both ways give the same matrix");
    require(find_ordering(EntriesInMemory(numbers, n, dtype), one_thread).cols.size() == n,
            "any numbers get an order");
  }
}

}  // namespace farsolve::fuzz
