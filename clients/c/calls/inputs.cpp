#include "clients/c/calls/inputs.hpp"

#include "client/rows/array_view.hpp"
#include "client/rows/steady_rows.hpp"
#include "core/api/accuracy.hpp"

namespace farsolve::c_library {
namespace {

using client::RowSource;

class CallersRows final : public RowSource {
 public:
  CallersRows(Call& call, std::string name, const Json& input)
      : call_(call),
        name_(std::move(name)),
        input_(input),
        shape_(input.at("shape").get<std::vector<Index>>()),
        dtype_(parse_dtype(input.at("dtype").get<std::string>()).value()) {}

  Index rows() const override { return shape_.at(0); }
  Index cols() const override { return is_vector() ? 1 : shape_.at(1); }
  bool is_vector() const override { return shape_.size() == 1; }
  Dtype dtype() const override { return dtype_; }
  double rounding() const override { return input_.at("float32") ? kFloat32Rounding : 0; }

  Access access() const override {
    const std::string name = input_.value("access", "");
    return name == "once" ? Access::once : name == "in_order" ? Access::in_order : Access::any_order;
  }

  void read(Index first_row, std::span<double> out) const override {
    const Index count = std::ssize(out) / numbers_per_row();
    require(first_row >= 0 && first_row + count <= rows(), "a read lies within the caller's rows");
    if (input_.contains("address")) {
      const auto held = call_.hold_memory();
      return view().some_rows(first_row, count).pack(out.data());
    }
    call_.ask_to_read({{"input", name_},
                       {"first_row", first_row},
                       {"rows", count},
                       {"cols", cols()},
                       {"address", reinterpret_cast<std::uintptr_t>(out.data())}});
  }

 private:
  client::ArrayView view() const {
    const auto data = reinterpret_cast<double*>(input_.at("address").get<std::uintptr_t>());
    return {data, dtype_, rows(), cols(), input_.at("strides").front(), input_.at("strides").back()};
  }

  Call& call_;
  const std::string name_;
  const Json input_;
  const std::vector<Index> shape_;
  const Dtype dtype_;
};

}  // namespace

std::unique_ptr<RowSource> open_input(Call& call, const Json& request, const std::string& name,
                                      client::Wanted wanted, Index columns) {
  const Json& input = request.at(name);
  if (!input.contains("path"))
    return std::make_unique<client::SteadyRows>(name, std::make_unique<CallersRows>(call, name, input));
  const auto path = input.at("path").get<std::vector<unsigned char>>();
  return client::open_array(std::string(path.begin(), path.end()), wanted, columns).value();
}

void read_matrix_through(Call& call, const Json& input, const RowSource& rows, Index first_row) {
  if (input.value("computed", false)) return;  // that may take hours, and they lie nowhere
  std::atomic<Index> done = 0;
  client::read_through(rows, {0, rows.rows()}, [&](Index row, std::span<const double> numbers) {
    check_finite("A", rows.cols(), (first_row + row) * rows.cols(), numbers, rows.dtype()).value();
    const Index so_far = done += std::ssize(numbers) / rows.numbers_per_row();
    call.report({{"reading", double(so_far) / double(rows.rows())}});
  });
}

}  // namespace farsolve::c_library
