#include "node/pieces/strip_census.hpp"

#include <ranges>

#include "core/validation.hpp"
#include "matrix/manifest/stored_parts.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kConversionTimeout{240};
constexpr Index kBandsAtOnce = kConvertedAtOnce / kMaxPartBytes;

}  // namespace

StripCensus::StripCensus(Rpc& rpc, std::vector<Member> workers, const Directory& directory,
                         const UploadKey& upload, const SharedCut& cut,
                         const std::vector<store::Holding>& holdings)
    : rpc_(rpc),
      workers_(std::move(workers)),
      directory_(directory),
      upload_(upload),
      coding_(cut.coding),
      cut_(*cut.cut),
      slabs_(cut_.slabs()),
      is_whole_(cut_.strips(), true) {
  const matrix::StoredLayout layout(upload.parts, coding_);
  for (const store::Holding& holding : holdings) {
    if (layout.part_in(holding) && layout.is_slab(holding.id.index))
      slabs_[holding.id.index].push_back(holding);
  }
  for (Index slab = 0; slab < cut_.slabs(); ++slab) {
    if (slabs_[slab].empty()) is_whole_[cut_.strip_of(slab)] = false;
  }
}

bool StripCensus::is_coded() const { return std::ranges::count(is_whole_, true) > 0; }

Index StripCensus::strip_of(Index part) const {
  const auto ends_before = [&](Index strip) { return parts_of(strip).second <= part; };
  return *std::ranges::partition_point(std::views::iota(Index(0), cut_.strips()), ends_before);
}

std::pair<Index, Index> StripCensus::parts_of(Index strip) const {
  const Index height = upload_.parts.rows_per_part();
  return {cut_.rows().start(strip) / height, ceil_div(cut_.rows().start(strip + 1), height)};
}

std::vector<std::pair<Index, Index>> StripCensus::contradicted_parts() const {
  std::vector<std::pair<Index, Index>> found;
  for (Index slab = 0; slab < cut_.slabs(); ++slab) {
    if (slabs_[slab].size() > 1) found.push_back(parts_of(cut_.strip_of(slab)));
  }
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

pb::ConvertStrip StripCensus::request_for(Index strip, const Versions& sources, Index first,
                                          Index end) const {
  pb::ConvertStrip request;
  request.set_upload(upload_.name());
  *request.mutable_coding() = coding_;
  request.set_strip(strip);
  for (Index k = first; k < end; ++k) {
    const store::Holding& holding = sources[k].at(0);
    pb::AssemblePart::Stored& source = *request.add_sources();
    source.set_digest(holding.id.digest);
    source.mutable_holders()->Assign(holding.holders.begin(), holding.holders.end());
  }
  return request;
}

Index StripCensus::decode_parts(const std::vector<Index>& parts, const Versions& stored,
                                Instant deadline) const {
  const Index each = kConvertedAtOnce / upload_.parts.size(0);
  std::vector<pb::ConvertStrip> requests;
  for (const Index part : parts) {
    const Index strip = strip_of(part);
    if (requests.empty() || requests.back().strip() != strip || requests.back().parts_size() == each)
      requests.push_back(request_for(strip, slabs_, cut_.slab_at(strip, 0), cut_.slab_at(strip + 1, 0)));
    pb::ConvertStrip::Part& wanted = *requests.back().add_parts();
    wanted.set_part(part);
    for (const store::Holding& holding : stored[part])
      wanted.add_stored(matrix::raw_digest_of(holding.id.digest));
  }
  return run(requests, deadline);
}

Index StripCensus::code_the_rest(const Versions& stored, Instant deadline) const {
  std::vector<pb::ConvertStrip> requests;
  Index left = 0;
  for (Index strip = 0; strip < cut_.strips(); ++strip) {
    if (is_whole_[strip]) continue;
    ++left;
    const auto [first, end] = parts_of(strip);
    // One that has only just been put together shows at the next look.
    if (std::any_of(stored.begin() + first, stored.begin() + end,
                    [](const auto& some) { return some.empty(); }))
      continue;
    for (Index band = 0; band < cut_.bands(); band += kBandsAtOnce) {
      const auto some =
          std::span(slabs_).subspan(cut_.slab_at(strip, band), std::min(kBandsAtOnce, cut_.bands() - band));
      if (std::ranges::none_of(some, [](const auto& versions) { return versions.empty(); })) continue;
      pb::ConvertStrip& request = requests.emplace_back(request_for(strip, stored, first, end));
      request.set_first_band(band), request.set_end_band(band + std::ssize(some));
    }
  }
  run(requests, deadline);
  return left;
}

// The same request goes to the same worker each time, which remembers the parts that it has made.
Index StripCensus::run(const std::vector<pb::ConvertStrip>& requests, Instant deadline) const {
  if (workers_.empty()) throw Failure({Code::unavailable, "no worker is live"});
  std::vector<std::vector<const pb::ConvertStrip*>> of_workers(workers_.size());
  for (Index strip = -1, number = 0; const pb::ConvertStrip& request : requests) {
    if (std::exchange(strip, request.strip()) != request.strip())
      number = Index(checksum(fmt::format("{} {}", upload_.name(), strip)) % workers_.size());
    of_workers[number++ % workers_.size()].push_back(&request);
  }
  Index unsettled = 0;
  for_each_index(std::ssize(workers_), std::ssize(workers_), [&](Index k) {
    // Each look gets on, however late it is: what a worker remembers takes it no time.
    bool has_worked = false;
    for (const pb::ConvertStrip* request : of_workers[k]) {
      if (has_worked && now() > deadline) return void(++unsettled);
      const pb::StripConverted reply = call_while_live<pb::StripConverted>(rpc_, directory_, workers_[k].name,
                                                                           *request, kConversionTimeout)
                                           ->message;
      has_worked |= reply.has_worked(), unsettled += reply.has_stored_parts();
    }
  }).value();
  return unsettled;
}

std::vector<Digest> StripCensus::digests() const {
  std::vector<Digest> all;
  for (const auto& versions : slabs_) all.push_back(matrix::raw_digest_of(versions.at(0).id.digest));
  all.push_back(coding_.cut_sha256());
  return all;
}

// Each sender has compared a strip's slabs with the sum of its rows, before it sent the last of them.
pb::Coding StripCensus::coding() const {
  codec::Sum sum;
  for (const auto& versions : slabs_)
    sum += codec::Sum::decode(matrix::raw_digest_of(versions.at(0).id.digest)).value();
  pb::Coding whole = coding_;
  whole.set_sum(sum.encode());
  return whole;
}

}  // namespace farsolve::node
