#include "job/held/factor_image.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::job {
namespace {

constexpr Bytes kBlockSize = 2 * kMiB;
constexpr Index kBlocksAtOnce = 12;
constexpr Seconds kTimeout{4};

}  // namespace

const Buffer& FactorImage::allocate(Bytes size) {
  is_there_.assign(ceil_div(size, kBlockSize), false);
  return bytes_ = Buffer::allocate(size);
}

Buffer FactorImage::block(Index number) const {
  return bytes_.slice(number * kBlockSize, std::min(kBlockSize, bytes_.size() - number * kBlockSize));
}

bool FactorImage::fetch(Rpc& rpc) {
  if (source_.empty()) return false;
  const Status fetched =
      for_each_index(std::ssize(is_there_), kBlocksAtOnce, [&, source = source_](Index number) {
        pb::solving::GetFactorBlock request = name_;
        request.set_block(number);
        const Buffer bytes = rpc.call<pb::solving::FactorBlock>(source, request, kTimeout)->payload,
                     place = block(number);
        validate(bytes.size() == place.size(), "a block of factors is whole");
        offload(Lane::io, [&] { std::ranges::copy(bytes.as<std::byte>(), place.data()); });
        is_there_[number] = true;
        changed_.notify();
      });
  if (fetched) return probe("held.copied_factors"), true;
  source_.clear(), is_there_.clear(), bytes_ = {};
  changed_.notify();
  return false;
}

void FactorImage::note_filled() { is_there_.assign(is_there_.size(), true); }

Buffer FactorImage::serve(Index number) {
  const auto is_there = [&] { return is_below(number, std::ssize(is_there_)) && is_there_[number]; };
  changed_.wait_for(kTimeout, [&] { return is_there() || source_.empty(); });
  if (!is_there()) throw Failure(error(Code::not_found, "the factors are not ready"));
  return block(number);
}

}  // namespace farsolve::job
