#include "node/ingest/shares.hpp"

#include "core/api/part_assembly.hpp"
#include "core/api/run.hpp"
#include "core/validation.hpp"
#include "matrix/sources/stored.hpp"
#include "node/jobs/shape.hpp"
#include "node/pieces/assembler.hpp"
#include "node/pieces/homes.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kTimeout{6}, kAskInterval{0.2}, kComparisonTimeout{60};
constexpr Index kPartsReadAtOnce = 4, kSharesAtOnce = 128;
// Of one roll call at one worker: several times the largest matrix's shares.
constexpr Bytes kMostHeard = 4 * kMiB;

std::vector<PieceRecord> headers_in(const Buffer& headers, const MatrixParts& parts) {
  return PieceRecord::split(headers, parts, PieceRecord::Form::header_only);
}

// Those of which the share has all columns.
void mark_rows(std::vector<bool>& rows, const pb::Share& share, const MatrixParts& parts) {
  for (const Index part : share.parts())
    std::fill_n(rows.begin() + parts.first_row(part), parts.rows(part), true);
  for (const PieceRecord& header : headers_in(Buffer::copy_of(share.piece_headers()), parts)) {
    const MatrixPiece& piece = header.piece();
    if (piece.columns.count == parts.n) std::fill_n(rows.begin() + piece.first_row, piece.rows, true);
  }
}

}  // namespace

Shares::Shares(Rpc& rpc, const Directory& directory, store::Store& store)
    : rpc_(rpc), directory_(directory), store_(store), reading_(kPartsReadAtOnce) {
  services_ = {rpc.serve<pb::AskSenders, pb::Senders>(
                   [this](const auto& question, Buffer) { return With{heard_since_asked(question)}; }),
               rpc.serve<pb::ComparePieces, pb::PiecesCompared>([this](const auto& question, Buffer headers) {
                 pb::PiecesCompared reply;
                 reply.set_agree(part_has_pieces(question, headers));
                 return With{reply};
               })};
}

bool Shares::has(const Matrix& matrix, const pb::Share& share) {
  require(std::ssize(matrix.digests) == matrix.parts.count(), "a matrix has a digest for each part");
  RunningDigest whole;
  for (const Index part : share.parts()) whole.add(matrix.digests[part]);
  if (!share.parts().empty() && whole.finish() != share.digest()) return false;

  // A part's home is the likeliest to have it on its own disk.
  const auto by_part = pieces_by_part(share.piece_headers(), matrix.parts);
  if (by_part.empty()) return true;
  const std::vector<Member> workers = takers(directory_);
  const std::vector<Index> homes = deal_homes(directory_.workers(), matrix.parts);
  bool all_agree = true;
  for_each_index(std::ssize(by_part), kMostCutPartsInShare, [&](Index i) {
    const auto& [part, headers] = *std::next(by_part.begin(), i);
    pb::ComparePieces question;
    question.set_bucket(matrix.bucket);
    question.set_n(matrix.parts.n);
    question.set_dtype(matrix.parts.dtype);
    question.set_part(part);
    question.set_digest(matrix.digests[part]);
    const std::string& home = workers[homes[part % homes.size()]].name;
    const auto reply = call_while_live<pb::PiecesCompared>(rpc_, directory_, home, question,
                                                           kComparisonTimeout, PieceRecord::join(headers));
    if (!reply->message.agree()) all_agree = false;
  }).value();
  return all_agree;
}

bool Shares::part_has_pieces(const pb::ComparePieces& question, const Buffer& headers) {
  check_shape({question.n(), 1, question.dtype()}).value();
  const MatrixParts parts{question.n(), question.dtype()};
  const std::vector<PieceRecord> pieces = headers_in(headers, parts);
  validate(is_below(question.part(), parts.count()), "a part to compare is one of the matrix's");
  for (const PieceRecord& header : pieces)
    validate(header.piece().part(parts) == question.part(), "pieces are of the part that they are held to");
  const auto permit = reading_.acquire();
  const Buffer bytes =
      matrix::read_part(store_, parts, {question.bucket(), question.part(), question.digest()}).value();
  bool all = bytes.size() == parts.size(question.part());
  offload(Lane::io, [&] { all = all && pieces_not_in(bytes, parts, pieces).empty(); });
  return all;
}

void Shares::forget_old_roll_calls() {
  std::erase_if(roll_calls_, [](const auto& call) { return now() - call.second.asked_at > 2 * kTimeout; });
}

void Shares::hear(const UploadKey& upload, const pb::Share& share, Seconds wait) {
  forget_old_roll_calls();
  for (auto& [number, call] : roll_calls_) {
    if (call.upload != upload.name() || call.size > kMostHeard) continue;
    call.heard.push_back(share);
    call.size += Bytes(sizeof share + share.ByteSizeLong());
  }
  const auto is_new = [name = upload.name(), since = now()](const auto& call) {
    return call.second.upload == name && call.second.asked_at > since;
  };
  if (wait > Seconds(0))
    roll_called_.wait_for(wait, [&] { return std::ranges::any_of(roll_calls_, is_new); });
}

pb::Senders Shares::heard_since_asked(const pb::AskSenders& question) {
  forget_old_roll_calls();
  const auto [entry, is_new] =
      roll_calls_.try_emplace(question.roll_call(), RollCall{question.upload(), now()});
  if (is_new) roll_called_.notify();
  const RollCall& call = entry->second;
  pb::Senders senders;
  for (std::size_t i = question.known(); i < call.heard.size(); ++i) *senders.add_shares() = call.heard[i];
  return senders;
}

Shares::Heard Shares::call_roll(const UploadKey& upload, const std::vector<Index>& rows) {
  const std::uint64_t roll_call = this_runtime().random();
  const std::vector<Member> workers = directory_.workers();
  std::vector<bool> heard(upload.parts.n, !rows.empty());
  for (const Index row : rows) heard[row] = false;
  std::map<Digest, pb::Share> shares;  // each once, however often it is heard
  const auto keep_asking = [&](Index i) {
    pb::AskSenders question;
    question.set_upload(upload.name());
    question.set_roll_call(roll_call);
    for (;; sleep_for(kAskInterval)) {
      const auto reply = rpc_.call<pb::Senders>(workers[i].address, question, kTimeout);
      if (!reply) continue;
      question.set_known(question.known() + reply->message.shares_size());
      for (const pb::Share& share : reply->message.shares()) {
        check_share(share, upload.parts);
        mark_rows(heard, share, upload.parts);
        shares.emplace(sha256(share.SerializeAsString()), share);
      }
    }
  };
  const auto await_all_rows = [&, deadline = now() + kTimeout] {
    while (now() < deadline && std::find(heard.begin(), heard.end(), false) != heard.end())
      sleep_for(kAskInterval / 4);
  };
  race({[&] { for_each_index(std::ssize(workers), std::ssize(workers), keep_asking).value(); },
        await_all_rows})
      .value();
  Heard outcome;
  for (Index row = 0; row < upload.parts.n; ++row) {
    if (!heard[row]) outcome.rows_without_sender.push_back(row);
  }
  for (auto& [digest, share] : shares) outcome.shares.push_back(std::move(share));
  return outcome;
}

void Shares::hold_to(const std::vector<pb::Share>& shares, const UploadKey& upload,
                     const std::vector<Digest>& digests) {
  for_each_index(std::ssize(shares), kSharesAtOnce, [&](Index i) {
    if (has({upload.bucket(), upload.parts, digests}, shares[i])) return;
    throw Failure(error(Code::conflict,
                        "some rows of job {} were uploaded with different numbers than their sender has; {}",
                        upload.job_id, how_to_get_a_run(upload.job_id)));
  }).value();
}

}  // namespace farsolve::node
