#include "client/formats/archive.hpp"

#include "client/formats/encoding.hpp"
#include "client/formats/hdf5_helper.hpp"
#include "client/formats/npy_header.hpp"
#include "client/formats/scratch.hpp"
#include "hdf5/choice.hpp"

namespace farsolve::client {
namespace {

using hdf5::Kind;

Result<NpyHeader> header_of(const hdf5::Member& member) {
  return parse_npy_header({member.start.data(), member.start.size()});
}

Kind kind_of(const hdf5::Member& member) {
  const auto header = header_of(member);
  if (!header) return Kind::unreadable;
  const bool is_text = header->dtype.find_first_of("US") == 1;
  if (is_text || (header->dtype == "|b1" && header->shape.empty())) return Kind::scalar_or_text;
  return Encoding::named(header->dtype) ? hdf5::kind_by_size(header->shape) : Kind::unreadable;
}

class Contents {
 public:
  Contents(const InputFile& file, Hdf5Helper& helper) : file_(file) {
    Index count = 0;
    helper.receive(&count, sizeof count);
    while (std::ssize(members_) < count) {
      hdf5::Member& member = members_.emplace_back();
      helper.receive(&member, sizeof member);
      std::string& name = names_.emplace_back(member.name.begin(), std::ranges::find(member.name, '\0'));
      std::ranges::replace_if(
          name, [](unsigned char c) { return c < ' '; }, '?');
      kinds_.push_back(kind_of(member));
    }
  }

  const std::vector<std::string>& names() const { return names_; }

  Index choose(const ArrayName& given, Index columns) const {
    std::string name = given.dataset;
    if (std::ranges::none_of(members_, [](const hdf5::Member& each) { return header_of(each).ok(); }))
      refuse(file_,
             "holds no array of numpy's or MATLAB's; save a spreadsheet as CSV, and unzip any other archive");
    if (name.empty()) name = value_for(file_, guess(given.sought(columns), columns));
    if (!holds(name)) refuse(file_, "has no dataset '{}'. It holds {}", name, hdf5::listed(names_));
    if (std::ranges::count(names_, name) > 1)
      refuse(file_, "has several datasets named '{}'; save it afresh", name);
    return std::ranges::find(names_, name) - names_.begin();
  }

  bool holds(std::string_view name) const { return std::ranges::count(names_, name) > 0; }

 private:
  Result<std::string> guess(std::string_view sought, Index columns) const {
    if (!sought.empty() || names_.size() == 1) return hdf5::only_candidate(names_, kinds_, sought);
    std::vector<std::string> candidates;
    for (std::size_t i = 0; i < names_.size(); ++i) {
      const auto header = header_of(members_[i]);
      if (kinds_[i] == Kind::unreadable ||
          (kinds_[i] != Kind::scalar_or_text && header->shape.size() == 2 && header->shape[1] == columns))
        candidates.push_back(names_[i]);
    }
    return hdf5::the_one(candidates, names_, fmt::format("rows of {} entries", columns));
  }

  const InputFile& file_;
  std::vector<hdf5::Member> members_;
  std::vector<std::string> names_;
  std::vector<Kind> kinds_;
};

Contents contents_of_npz(const InputFile& file) {
  Hdf5Helper helper(file.name(), {"unpack", Hdf5Helper::kOpenFile, "npz", "rhs"}, file.descriptor());
  return {file, helper};
}

}  // namespace

bool is_scipy_sparse(const InputFile& npz) {
  const Contents contents = contents_of_npz(npz);
  return contents.holds("format") && contents.holds("shape") && contents.holds("data");
}

std::shared_ptr<const ByteSource> unpack(const InputFile& file, Archive kind, const ArrayName& name,
                                         Wanted wanted, Index columns) {
  Hdf5Helper helper(file.name(),
                    {"unpack", Hdf5Helper::kOpenFile, kind == Archive::npz ? "npz" : "mat",
                     wanted == Wanted::matrix ? "matrix" : "rhs"},
                    file.descriptor());
  const Contents contents(file, helper);
  const Index chosen = contents.choose(name, columns);
  helper.send(&chosen, sizeof chosen);
  Bytes size = 0;
  helper.receive(&size, sizeof size);
  const auto array = std::make_shared<Scratch>(file.name(), std::max<Bytes>(0, size));
  std::string piece;
  for (Bytes done = 0; done < array->size(); done += std::ssize(piece)) {
    piece.resize(std::min(hdf5::kUnpackedAtOnce, array->size() - done));
    helper.receive(piece.data(), std::ssize(piece));
    array->write(done, piece);
  }
  return array;
}

void pack_as_npz(OutputFile& file, const std::string& name) {
  const InputFile draft(file.named_draft());
  Hdf5Helper helper(file.name(), {"pack", Hdf5Helper::kOpenFile, name}, draft.descriptor());
  Bytes size = 0;
  helper.receive(&size, sizeof size);
  require(size > draft.size(), "an archive without compression covers its array");
  std::string piece;
  for (Bytes done = 0; done < size; done += std::ssize(piece)) {
    piece.resize(std::min(hdf5::kUnpackedAtOnce, size - done));
    helper.receive(piece.data(), std::ssize(piece));
    file.write(done, piece);
  }
}

void check_npz_holds_only(const InputFile& file, const std::string& name) {
  if (file.size() == 0) return;
  const Contents contents = contents_of_npz(file);
  for (const std::string& other : contents.names()) {
    if (other != name)
      refuse(file, "would be replaced whole, and it holds '{}'; write x to a file of its own", other);
  }
}

}  // namespace farsolve::client
