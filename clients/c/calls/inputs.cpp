#include "clients/c/calls/inputs.hpp"

#include "client/rows/steady_rows.hpp"
#include "client/rows/viewed_rows.hpp"
#include "core/api/accuracy.hpp"

namespace farsolve::c_library {
namespace {

using client::RowSource;

Dtype dtype_of(const Json& input) { return parse_dtype(input.at("dtype").get<std::string>()).value(); }

class CallersArray final : public client::ViewedRows {
 public:
  CallersArray(Call& call, const Json& input)
      : ViewedRows(view_of(input), input.at("float32") ? Numbers::float32 : Numbers::float64),
        call_(call),
        is_vector_(input.at("shape").size() == 1) {}

  bool is_vector() const override { return is_vector_; }

 private:
  static client::ArrayView view_of(const Json& input) {
    const Json &shape = input.at("shape"), &strides = input.at("strides");
    return {reinterpret_cast<double*>(input.at("address").get<std::uintptr_t>()),
            dtype_of(input),
            shape.at(0),
            shape.size() == 1 ? 1 : shape.at(1).get<Index>(),
            strides.front(),
            strides.back()};
  }

  std::shared_ptr<void> hold() const override {
    return std::make_shared<std::shared_lock<std::shared_mutex>>(call_.hold_memory());
  }

  Call& call_;
  const bool is_vector_;
};

class CallersRows final : public RowSource {
 public:
  CallersRows(Call& call, std::string name, const Json& input)
      : call_(call),
        name_(std::move(name)),
        input_(input),
        shape_(input.at("shape").get<std::vector<Index>>()),
        dtype_(dtype_of(input)) {}

  Index rows() const override { return shape_.at(0); }
  Index cols() const override { return is_vector() ? 1 : shape_.at(1); }
  bool is_vector() const override { return shape_.size() == 1; }
  Dtype dtype() const override { return dtype_; }
  double rounding() const override {
    return std::max(input_.at("float32") ? kFloat32Rounding : 0, input_.value("rounding", 0.0));
  }

  Access access() const override {
    const std::string name = input_.value("access", "");
    return name == "once" ? Access::once : name == "in_order" ? Access::in_order : Access::any_order;
  }

  Index rows_at_once() const override { return input_.value("rows_at_once", Index(1)); }

  bool has_cheap_rows() const override { return input_.value("cheap_rows", false); }

  void read(Index first_row, std::span<double> out) const override { ask(first_row, out, false); }

  bool likes_many_rows() const override { return input_.value("takes_lists", false); }

  void read_each(std::span<const Index> rows, std::span<double> out) const override {
    if (!likes_many_rows()) return RowSource::read_each(rows, out);
    call_.ask_to_read({{"input", name_},
                       {"listed", std::vector<Index>(rows.begin(), rows.end())},
                       {"first_row", 0},
                       {"rows", rows.size()},
                       {"cols", cols()},
                       {"address", reinterpret_cast<std::uintptr_t>(out.data())},
                       {"afresh", false}});
  }

  void show(client::RowRange range, const client::BlockVisitor& visit) const override {
    const Index count = range.end - range.first;
    const Buffer rows = Buffer::allocate(count * numbers_per_row() * kNumberBytes);
    ask(range.first, rows.as<double>(), true);
    visit(range.first, 0, {rows.as<double>().data(), dtype_, count, cols(), cols(), 1});
  }

 private:
  void ask(Index first_row, std::span<double> out, bool afresh) const {
    const Index count = std::ssize(out) / numbers_per_row();
    require(first_row >= 0 && first_row + count <= rows(), "a read lies within the caller's rows");
    call_.ask_to_read({{"input", name_},
                       {"first_row", first_row},
                       {"rows", count},
                       {"cols", cols()},
                       {"address", reinterpret_cast<std::uintptr_t>(out.data())},
                       {"afresh", afresh}});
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
  using client::SteadyRows;
  using enum SteadyRows::Origin;
  if (input.contains("address"))
    return std::make_unique<SteadyRows>(name, std::make_unique<CallersArray>(call, input), memory);
  if (!input.contains("path")) {
    return std::make_unique<SteadyRows>(name, std::make_unique<CallersRows>(call, name, input),
                                        input.value("computed", false) ? computed : memory);
  }
  const auto path = input.at("path").get<std::vector<unsigned char>>();
  return client::open_array(std::string(path.begin(), path.end()), wanted, columns).value();
}

}  // namespace farsolve::c_library
