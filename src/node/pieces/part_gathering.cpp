#include "node/pieces/part_gathering.hpp"

#include "core/api/part_assembly.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/sources/stored.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kFetchTimeout{60};

void write_regions(const std::vector<Region>& regions,
                   google::protobuf::RepeatedPtrField<pb::PartAssembled::Region>& messages) {
  for (const Region& region : regions) {
    pb::PartAssembled::Region& message = *messages.Add();
    message.set_first_row(region.first_row);
    message.set_end_row(region.end_row);
    message.set_columns(region.columns);
  }
}

class Gathering {
 public:
  Gathering(const PartSources& sources, const pb::AssemblePart& request)
      : sources_(sources), request_(request), upload_(UploadKey::parse(request.upload())) {
    own_ = sources_.staged.list(upload_, request.part());
    pb::ListPieces question;
    question.set_upload(request.upload());
    question.set_part(request.part());
    for (const std::string& holder : request.holders())
      elsewhere_[holder] = ask(holder, question, {}, PieceRecord::Form::header_only);
  }

  // As the headers tell, so that a part with gaps is not read.
  std::vector<Region> gaps() const {
    if (!request_.stored().empty()) return {};
    std::vector<Region> found;
    offload(Lane::io, [&] {
      PartAssembly outline(upload_.parts, request_.part(), PartAssembly::Of::geometry);
      for (const PieceRecord& header : own_) outline.add(header.piece());
      for (const auto& [holder, headers] : elsewhere_) {
        for (const PieceRecord& header : headers) outline.add(header.piece());
      }
      found = outline.gaps();
    });
    return found;
  }

  GatheredPart read() {
    offload(Lane::io, [&] { assembly_.emplace(upload_.parts, request_.part()); });
    sources_.staged.read_each(upload_, own_, [&](const PieceRecord& record) { add(record); });
    for (const auto& [holder, headers] : elsewhere_) fetch_the_rest(holder, headers);
    for (const auto& stored : request_.stored()) add_stored(stored);

    GatheredPart part{.bytes = assembly_->bytes(), .headers = std::move(added_)};
    offload(Lane::io, [&] {
      write_regions(assembly_->gaps(), *part.outcome.mutable_gaps());
      write_regions(assembly_->conflicts(), *part.outcome.mutable_conflicts());
      part.checksum = checksum(part.bytes.view());
    });
    if (!part.outcome.conflicts().empty() && forget_damaged(own_)) throw Failure(damaged());
    if (!part.outcome.gaps().empty() || !part.outcome.conflicts().empty()) return part;
    part.outcome.set_digest(sources_.digests.digest_of(part.bytes));
    hold_to_senders(part);
    return part;
  }

 private:
  // After the checksum and the digest were made. So a bit that flips at any moment fails this or the
  // checksum.
  void hold_to_senders(const GatheredPart& part) const {
    std::vector<PieceRecord> others;
    offload(Lane::io, [&] { others = pieces_not_in(part.bytes, upload_.parts, part.headers); });
    const auto is_this = [&](const auto& stored) { return stored.digest() == part.outcome.digest(); };
    if (others.empty() && std::ranges::all_of(request_.stored(), is_this)) return;
    forget_damaged(others);
    throw Failure(damaged());
  }

  // Those that were damaged before they were staged. Returns whether there were any.
  bool forget_damaged(const std::vector<PieceRecord>& headers) const {
    bool found = false;
    for (const PieceRecord& header : headers) {
      bool is_intact = true;
      sources_.staged.read(upload_, header,
                           [&](const PieceRecord& record) { is_intact = record.is_intact(); });
      if (!is_intact) sources_.staged.forget(upload_, {header}), found = true;
    }
    return found;
  }

  Error damaged() const {
    probe("node.assembly_damaged");
    return error(Code::unavailable, "part {} was damaged while it was put together", request_.part());
  }

  template <class Question>
  std::vector<PieceRecord> ask(const std::string& holder, const Question& question, Buffer payload,
                               PieceRecord::Form form) const {
    const auto reply = call_while_live<pb::Pieces>(sources_.rpc, sources_.directory, holder, question,
                                                   kFetchTimeout, payload);
    std::vector<PieceRecord> records = PieceRecord::split(reply->payload, upload_.parts, form);
    for (const PieceRecord& record : records)
      validate(record.piece().part(upload_.parts) == request_.part(),
               "pieces are of the part that was asked for");
    return records;
  }

  void add(const PieceRecord& record) {
    assembly_->add(record.piece(), record.numbers());
    added_.push_back(record.copy_of_header());
    digests_.emplace(record.digest());
  }

  void fetch_the_rest(const std::string& holder, std::vector<PieceRecord> headers) {
    pb::FetchPieces question;
    question.set_upload(request_.upload());
    std::erase_if(headers, [&](const PieceRecord& header) { return digests_.contains(header.digest()); });
    while (!headers.empty()) {
      const std::vector<PieceRecord> some = take_some(headers, upload_.parts.dtype);
      const auto records = ask(holder, question, PieceRecord::join(some), PieceRecord::Form::whole);
      offload(Lane::io, [&] {
        for (const PieceRecord& record : records) {
          if (record.is_intact()) add(record);
        }
      });
    }
  }

  void add_stored(const pb::AssemblePart::Stored& stored) {
    const Result<Buffer> bytes =
        matrix::read_part(sources_.store, upload_.parts, {upload_.bucket(), request_.part(), stored.digest()},
                          {stored.holders().begin(), stored.holders().end()});
    if (!bytes) throw Failure({Code::unavailable, bytes.error().message});
    validate(bytes->size() == upload_.parts.size(request_.part()), "an upload has parts of one shape");
    offload(Lane::io, [&] {
      assembly_->add(MatrixPiece::whole(upload_.parts, request_.part()), bytes->as<const double>());
    });
  }

  const PartSources& sources_;
  const pb::AssemblePart& request_;
  const UploadKey upload_;
  std::vector<PieceRecord> own_;
  std::map<std::string, std::vector<PieceRecord>> elsewhere_;  // by holder
  std::optional<PartAssembly> assembly_;
  std::vector<PieceRecord> added_;
  std::set<Digest, std::less<>> digests_;  // of those
};

}  // namespace

GatheredPart gather_part(const PartSources& sources, const pb::AssemblePart& request) {
  Gathering gathering(sources, request);
  GatheredPart unfinished;
  write_regions(gathering.gaps(), *unfinished.outcome.mutable_gaps());
  return unfinished.outcome.gaps().empty() ? gathering.read() : unfinished;
}

std::vector<PieceRecord> take_some(std::vector<PieceRecord>& headers, Dtype dtype) {
  std::vector<PieceRecord> some;
  for (Bytes size = 0; !headers.empty(); some.push_back(headers.back()), headers.pop_back()) {
    size += PieceRecord::size_of(headers.back().piece(), dtype);
    if (size > kMaxPiecesBytes) break;
  }
  return some;
}

Buffer read_records(StagedPieces& staged, const UploadKey& upload, const std::vector<PieceRecord>& headers) {
  Bytes most = 0, size = 0;
  for (const PieceRecord& header : headers) most += PieceRecord::size_of(header.piece(), upload.parts.dtype);
  validate(most <= kMaxPiecesBytes, "pieces are fetched a few at a time");
  const Buffer records = Buffer::allocate(most);
  staged.read_each(upload, headers, [&](const PieceRecord& record) {
    if (record.bytes().size() > most - size) return;  // the header that was asked for is not the piece's
    std::copy_n(record.bytes().data(), record.bytes().size(), records.data() + size);
    size += record.bytes().size();
  });
  return records.slice(0, size);
}

}  // namespace farsolve::node
