// A user's matrix in each format that the client reads itself: .npy, raw, text and Matrix Market. The input's
// first line is what follows the colon in the file's name.
#include "client/formats/array_files.hpp"
#include "tests/fuzz/support/arrays.hpp"
#include "tests/fuzz/support/input.hpp"

namespace farsolve::fuzz {

void try_input(std::string_view input) {
  const auto [items, contents] = first_line_and_rest(input);
  const auto name = client::ArrayName::parse_items(items);
  if (!name) return;
  const auto file = std::make_shared<client::Scratch>("input", std::ssize(contents));
  file->write(0, contents);
  for (const auto wanted : {client::Wanted::matrix, client::Wanted::rhs})
    read_some_rows(client::open_array(file, name.value(), wanted));
}

}  // namespace farsolve::fuzz
