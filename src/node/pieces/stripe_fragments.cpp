#include "node/pieces/stripe_fragments.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "store/coding/erasure.hpp"
#include "store/local/segment.hpp"

namespace farsolve::node {
namespace {

// A file in it has a frame with the header, and then the bytes.
const std::string kFolder = "stripes";
constexpr Index kFilesAtOnce = 16;

std::string path_of(std::uint64_t stripe) { return fmt::format("{}/{:016x}", kFolder, stripe); }

Bytes size_of(const pb::StripeFragment& header) {
  return store::fragment_size(header.stripe_size(), header.needed());
}

}  // namespace

bool is_sound(const pb::StripeFragment& header) {
  return header.needed() > 0 && header.needed() <= store::kCodeWidth &&
         is_below(header.number(), store::kCodeWidth) && header.stripe_size() > 0 &&
         header.stripe_size() <= kMaxPiecesBytes && capture([&] { UploadKey::parse(header.upload()); });
}

void StripeFragments::load(const Disk::Entry& file) {
  if (file.size < 0) return;
  const std::string path = kFolder + "/" + file.name;
  pb::StripeFragment header;
  const auto offset = store::unframe(disk_.read(path, 0, std::min(kPageSize, file.size))->view(), 0, header);
  if (offset && is_sound(header) && path == path_of(header.stripe()) &&
      *offset + size_of(header) <= file.size) {
    held_[header.upload()][header.stripe()] = {header.needed(), *offset + size_of(header)};
  } else {
    disk_.remove(path).value();
  }
}

void StripeFragments::add(const pb::StripeFragment& header, const Buffer& bytes) {
  validate(is_sound(header) && bytes.size() == size_of(header), "a fragment is one of its stripe");
  if (store::checksum_of(bytes) != header.checksum())
    throw Failure(error(Code::unavailable, "a fragment was damaged on its way"));
  all();
  const std::string path = path_of(header.stripe());
  const Buffer frame = Buffer::copy_of(store::frame(header, 0));
  check_room_for_pieces(disk_, frame.size() + bytes.size());
  const Shield so_that_no_file_is_left_unlisted;
  Status written = disk_.write(path, 0, {frame, bytes}, Reuse::rarely);
  if (written) written = disk_.sync(path);
  if (!written) std::ignore = disk_.remove(path);
  written.value();
  held_[header.upload()][header.stripe()] = {header.needed(), frame.size() + bytes.size()};
}

With<pb::StripeFragment> StripeFragments::read(const std::string& upload, std::uint64_t stripe) {
  if (all().contains(upload) && held_.at(upload).contains(stripe)) {
    const auto file = disk_.read(path_of(stripe), 0, held_.at(upload).at(stripe).file_size);
    if (!file && file.error().code != Code::corrupt && file.error().code != Code::not_found)
      throw Failure({Code::unavailable, file.error().message});
    pb::StripeFragment header;
    const auto offset = file ? store::unframe(file->view(), 0, header) : std::nullopt;
    if (offset) {
      const Buffer bytes = file->slice(*offset, file->size() - *offset);
      if (store::checksum_of(bytes) == header.checksum()) return {header, bytes};
    }
    probe("node.fragment_of_pieces_damaged");
    drop(upload, stripe);
  }
  throw Failure(error(Code::not_found, "this worker has no fragment of that stripe"));
}

const std::map<std::string, StripeFragments::ByStripe>& StripeFragments::all() {
  if (loaded_) return held_;
  const auto turn = loading_.acquire();
  if (loaded_) return held_;
  const auto files = disk_.list(kFolder);
  for_each_index(files ? std::ssize(files.value()) : 0, kFilesAtOnce, [&](Index i) {
    std::ignore = capture([&] { load(files.value()[i]); });  // the next start may be able to read it
  }).value();
  loaded_ = true;
  return held_;
}

StripeFragments::ByStripe StripeFragments::of(const std::string& upload) {
  return all().contains(upload) ? held_.at(upload) : ByStripe();
}

void StripeFragments::drop(const std::string& upload, std::uint64_t stripe) {
  if (!all().contains(upload) || held_.at(upload).erase(stripe) == 0) return;
  if (held_.at(upload).empty()) held_.erase(upload);
  std::ignore = disk_.remove(path_of(stripe));
}

}  // namespace farsolve::node
