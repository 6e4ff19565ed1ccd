#include "node/pieces/strip_converter.hpp"

#include "codec/encoder.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/cuts.hpp"
#include "matrix/manifest/stored_parts.hpp"

namespace farsolve::node {
namespace {

constexpr Index kBlocksAtOnce = 4;
constexpr std::size_t kMostRemembered = 1 << 16;

}  // namespace

struct StripConverter::Task {
  const pb::ConvertStrip& request;
  UploadKey upload;
  std::shared_ptr<const codec::Cut> cut;

  Index strip() const { return request.strip(); }
  Index top() const { return cut->rows().start(strip()); }
  Index height() const { return std::ssize(cut->rows().cluster(strip())); }
  Index first_part() const { return top() / upload.parts.rows_per_part(); }
  Index end_part() const { return ceil_div(top() + height(), upload.parts.rows_per_part()); }

  // They must be all the strip's blocks of one form, in order.
  void for_each_source(store::Store& store, Index first, Index end,
                       const std::function<void(Index, const Buffer&)>& off_the_loop) const {
    validate(request.sources_size() == end - first, "a strip is made from all its blocks");
    for_each_index(end - first, kBlocksAtOnce, [&](Index k) {
      const pb::AssemblePart::Stored& source = request.sources(int(k));
      const auto bytes = store.get({upload.bucket(), first + k, source.digest()},
                                   {source.holders().begin(), source.holders().end()});
      if (!bytes) throw Failure({Code::unavailable, bytes.error().message});
      offload(Lane::io, [&] { off_the_loop(first + k, bytes.value()); });
    }).value();
  }
};

StripConverter::StripConverter(Rpc& rpc, store::Store& store, Intake intake)
    : store_(store),
      intake_(std::move(intake)),
      server_(rpc.serve<pb::ConvertStrip, pb::StripConverted>(
          [this](const auto& request, Buffer) { return With{convert(request)}; })) {}

pb::StripConverted StripConverter::convert(const pb::ConvertStrip& request) {
  const UploadKey upload = UploadKey::parse(request.upload());
  const Task task{
      request, upload,
      matrix::read_cut(store_, upload.bucket(), request.coding(), upload.parts.n, upload.parts.dtype)};
  validate(task.cut->has_strips_of_parts() && is_below(task.strip(), task.cut->strips()),
           "a strip to convert is a run of raw parts");
  pb::StripConverted reply;
  request.parts().empty() ? make_slabs(task, reply) : make_parts(task, reply);
  return reply;
}

void StripConverter::make_slabs(const Task& task, pb::StripConverted& reply) {
  const codec::Cut& cut = *task.cut;
  const MatrixParts& parts = task.upload.parts;
  const Index first_band = task.request.first_band(), end_band = task.request.end_band();
  validate(is_below(first_band, end_band) && end_band <= cut.bands() &&
               (end_band - first_band) * kMaxPartBytes <= kConvertedAtOnce,
           "a few bands are coded at a time");
  const auto turn = one_at_a_time_.acquire();
  const Index width = numbers_per_entry(parts.dtype), left = cut.cols().start(cut.first_cluster(first_band));
  const auto cols = cut.cols().members().subspan(left, cut.cols().start(cut.first_cluster(end_band)) - left);
  const Buffer numbers = Buffer::allocate(task.height() * std::ssize(cols) * entry_bytes(parts.dtype));
  const codec::Tile all{
      numbers.as<double>().data(), {task.height(), std::ssize(cols), width}, std::ssize(cols) * width};
  task.for_each_source(store_, task.first_part(), task.end_part(), [&](Index part, const Buffer& bytes) {
    validate(bytes.size() == parts.size(part), "a raw part has its rows");
    for (Index i = 0; i < parts.rows(part); ++i) {
      const double* const row = bytes.as<const double>().data() + i * parts.n * width;
      double* next = all[parts.first_row(part) + i - task.top()];
      for (const Index j : cols) next = std::copy_n(row + j * width, width, next);
    }
  });
  std::optional<codec::Identity> identity;
  offload(Lane::io, [&] { identity = codec::identity_of(cut); });
  for_each_index(end_band - first_band, kBlocksAtOnce, [&](Index k) {
    const Index band = first_band + k;
    codec::Sum sum;
    Buffer slab;
    offload(Lane::io, [&] {
      codec::Encoder encoder;
      std::vector<std::string> tiles;
      std::vector<double> packed;
      for (Index cluster = cut.first_cluster(band); cluster < cut.first_cluster(band + 1); ++cluster) {
        const codec::Shape shape = cut.tile_shape(task.strip(), cluster);
        packed.resize(shape.numbers());
        const codec::Tile tile{packed.data(), shape, shape.row_numbers()};
        for (Index i = 0; i < shape.rows; ++i)
          std::copy_n(all[i] + (cut.cols().start(cluster) - left) * width, shape.row_numbers(), tile[i]);
        sum += codec::sum_of(*identity, cut.rows().cluster(task.strip()), cut.cols().cluster(cluster), tile);
        tiles.emplace_back(encoder.encode(tile));
      }
      slab = codec::join_slab(tiles);
    });
    intake_.slab(task.upload, task.request.coding().cut_sha256(), cut.slab_at(task.strip(), band), sum, slab);
  }).value();
  reply.set_has_worked(true);
  probe("node.slabs_made_of_parts");
}

void StripConverter::make_parts(const Task& task, pb::StripConverted& reply) {
  const codec::Cut& cut = *task.cut;
  const MatrixParts& parts = task.upload.parts;
  validate(task.request.parts_size() * parts.size(0) <= kConvertedAtOnce, "a few parts are made at a time");
  std::string slabs = task.request.coding().cut_sha256();
  for (const auto& source : task.request.sources()) slabs += matrix::raw_digest_of(source.digest());
  const auto name_of = [&, origin = sha256(slabs)](Index part) {
    return sha256(fmt::format("{} {} {}", task.upload.name(), part, origin));
  };
  const auto is_stored = [&](const pb::ConvertStrip::Part& part) {
    const auto made = made_.find(name_of(part.part()));
    return made != made_.end() && std::ranges::count(part.stored(), made->second) > 0;
  };
  if (std::ranges::all_of(task.request.parts(), is_stored)) return;

  const auto turn = one_at_a_time_.acquire();
  std::map<Index, Buffer> numbers;
  for (const auto& wanted : task.request.parts()) {
    validate(wanted.part() >= task.first_part() && wanted.part() < task.end_part(), "a part is of its strip");
    numbers[wanted.part()] = Buffer::allocate(parts.size(wanted.part()));
  }
  task.for_each_source(store_, cut.slab_at(task.strip(), 0), cut.slab_at(task.strip() + 1, 0),
                       [&](Index slab, const Buffer& bytes) {
                         codec::Slab::parse(cut, slab, bytes.view())->decode_into(numbers).value();
                       });
  if (made_.size() > kMostRemembered) made_.clear();
  for_each_index(task.request.parts_size(), kBlocksAtOnce, [&](Index k) {
    const pb::ConvertStrip::Part& wanted = task.request.parts(int(k));
    const Buffer& bytes = numbers.at(wanted.part());
    Digest digest;
    offload(Lane::io, [&] { digest = sha256(bytes.view()); });
    made_[name_of(wanted.part())] = digest;
    if (!is_stored(wanted))
      intake_.part(task.upload, wanted.part(), digest, bytes), reply.set_has_stored_parts(true);
  }).value();
  reply.set_has_worked(true);
  probe("node.parts_made_of_slabs");
}

}  // namespace farsolve::node
