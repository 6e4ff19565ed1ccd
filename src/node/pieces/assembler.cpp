#include "node/pieces/assembler.hpp"

#include <numeric>

#include "control/jobs/flushed_rows.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/part_assembly.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/runtime/memory_ledger.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/manifest.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/sources/stored.hpp"
#include "node/jobs/taking_parts.hpp"
#include "node/pieces/homes.hpp"
#include "node/pieces/part_gathering.hpp"
#include "node/pieces/stripe_mender.hpp"

namespace farsolve::node {
namespace {

constexpr char kNoBackup[] = "";  // as a request names it
// As much as the parts that arrive whole may take.
constexpr Bytes kAssemblyMemory = 64 * kMiB, kLeastPartCost = 256 * kKiB;
constexpr Seconds kHoldTimeout{30}, kLongestPoll{2};
// A piece's home, its backup, and those who stand in for them.
constexpr Index kCandidates = 5;
constexpr Index kTurnsOfBackups = 6;  // in an upload
constexpr Index kHomesAtOnce = 16;
constexpr Index kFilesAtOnce = 8, kGroupsAtOnce = 256;
// As a multiple of what the parts take. Pieces with their parity take no more than those.
constexpr double kRoomForBoth = 2.5;
// A part takes its room before its pieces go, so on a short disk a worker's parts go in so many rounds at
// least.
constexpr Index kLeastRounds = 16;
constexpr Seconds kLeastCollectionInterval{5};
constexpr double kCollectionsPerSecond = 20;  // for one upload, by all workers together

// The home of a part, and the workers after it. Neighbours are at different sites if they can be.
std::vector<Member> line_from(Index home, const std::vector<Member>& workers, std::vector<Index> homes) {
  std::ranges::rotate(homes, std::ranges::find(homes, home));
  std::vector<Member> line;
  for (const Index next : homes) {
    if (std::ssize(line) < kCandidates && std::ranges::count(line, workers[next].name, &Member::name) == 0)
      line.push_back(workers[next]);
  }
  return line;
}

// The places in a line at which its home's parts take turns to have their backup, so that all the links from
// its site carry the same.
std::vector<Index> backup_places(const std::vector<Member>& line) {
  std::vector<Index> places;
  for (Index place = 1; place < std::ssize(line); ++place) {
    if (line[place].site != line[0].site) places.push_back(place);
  }
  if (places.empty()) places.push_back(std::min<Index>(1, std::ssize(line) - 1));
  return places;
}

std::vector<PieceRecord> headers_in(const Buffer& payload, const UploadKey& upload) {
  return PieceRecord::split(payload, upload.parts, PieceRecord::Form::header_only);
}

// Whether it may lack room for its share of the matrix both as pieces and as parts.
bool is_short(Disk& disk, const store::Store& store, const MatrixParts& parts) {
  const Bytes share = store.bytes_per_worker(parts.n * parts.n * entry_bytes(parts.dtype));
  return double(disk.space().free) < kRoomForBoth * double(share);
}

// Beside a stripe, a backup only spares the decoding after a fault. The parts need that room more.
bool spares_backups(Disk& disk, const store::Store& store, const Directory& directory,
                    const MatrixParts& parts) {
  return is_short(disk, store, parts) && needs_stripes(store::ClusterMap(directory.workers()));
}

// Like its parts, the pieces of an upload that has lost its claim are kept only while there is room.
bool are_needed(const UploadKey& upload, control::JobTable& table, Disk& disk, const store::Store& store,
                StripeFragments& fragments) {
  const auto by = [&](const Result<pb::Job>& job) {
    if (!job) return job.error().code != Code::not_found;
    if (!takes_parts(job.value()) ||
        std::ranges::count(control::input_buckets(job.value()), upload.bucket()) == 0)
      return false;
    if (control::holds_room(job->claim()) || control::keeps_flushed_rows(job.value(), upload.number))
      return true;
    Bytes parity = 0;
    for (const auto& [stripe, held] : fragments.of(upload.name()))
      parity += round_up(held.file_size, kPageSize);
    const Disk::Space space = disk.space();
    const bool are_in_the_way = space.free < store.room_in_demand();
    return (!are_in_the_way && space.free + parity > space.total / 2) ||
           control::awaits_more_room(job.value());
  };
  // A hint is enough to keep something, but not to lose it.
  return by(table.peek(upload.job_id)) || by(table.get(upload.job_id));
}

bool senders_stay(const UploadKey& upload, const Result<pb::Job>& job) {
  return job && std::ranges::any_of(job->uploads(), [&](const pb::Upload& listed) {
           return listed.number() == upload.number && listed.rereadable();
         });
}

// Throws Failure unless the stripes that this worker may have a share in are safe without those who drain.
void check_stripes_can_spare(Rpc& rpc, const Directory& directory, StripeFragments& fragments) {
  std::vector<std::string> uploads;
  for (const auto& [upload, stripes] : fragments.all()) uploads.push_back(upload);
  const store::ClusterMap cluster_map(directory.workers());
  store::Protection protection{.complete = true};
  for (const std::string& upload : uploads) store::count_weak_stripes(protection, rpc, cluster_map, upload);
  if (!protection.complete || protection.under_protected > 0)
    throw Failure(error(Code::unavailable, "their parity has not been made anew on the others yet"));
}

}  // namespace

Assembler::Assembler(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory,
                     control::JobTable& table, store::Store& store, DigestQueue& digests,
                     StorePart store_part)
    : rpc_(rpc),
      disk_(disk),
      directory_(directory),
      table_(table),
      store_(store),
      digests_(digests),
      store_part_(std::move(store_part)),
      staged_(runtime, disk,
              [this](const UploadKey& upload, std::uint64_t stripe) { parity_->note_spent(upload, stripe); }),
      parity_(std::make_unique<PieceParity>(runtime, rpc, disk, directory, staged_)),
      memory_(kAssemblyMemory),
      fetch_memory_(kAssemblyMemory),
      keeper_(runtime, rpc, directory, staged_,
              [this](bool with_backups) {
                std::vector<UploadKey> uploads = needed_uploads(with_backups);
                const bool leaves_for_good = !with_backups && directory_.self().draining;
                if (leaves_for_good) check_stripes_can_spare(rpc_, directory_, parity_->fragments());
                return uploads;
              }),
      scope_(runtime),
      mender_(std::make_unique<StripeMender>(runtime, rpc, directory, parity_->fragments(),
                                             [this](const UploadKey& upload, const auto& records) {
                                               if (are_needed(upload, table_, disk_, store_,
                                                              parity_->fragments()))
                                                 distribute(upload, records, store::Redundancy::full);
                                             })) {
  serve();
  scope_.spawn([this] {
    const auto protect = [this](const UploadKey& upload, const auto& records) {
      if (!senders_stay(upload, table_.peek(upload.job_id)))
        distribute(upload, records, store::Redundancy::full);
    };
    for (;;) {
      const Seconds fair_share(double(directory_.workers().size()) / kCollectionsPerSecond);
      sleep_for(std::max(kLeastCollectionInterval, fair_share));
      collect();
      parity_->after_growth().look(directory_, table_.etcd(), staged_, protect);
    }
  });
}

Assembler::~Assembler() = default;

bool Assembler::knows(const UploadKey& upload, const PieceRecord& header, store::Redundancy of_parts) {
  if (!staged_.knows(upload, header)) return false;
  if (of_parts == store::Redundancy::one_copy) return true;
  if (store::ClusterMap(directory_.workers()).wanted_tolerance() != 1)
    return !parity_->lacks_parity(upload, header);
  // There are no stripes, so all of the part's pieces must have come with a backup.
  const Index part = header.piece().part(upload.parts);
  return has_backed_up(upload, part) && !progress_.at(upload.name()).at(part).backups.contains(kNoBackup);
}

std::shared_ptr<void> Assembler::note_storing(const UploadKey& upload, Index part) {
  return parity_->note_storing(upload, part);
}

bool Assembler::has_backed_up(const UploadKey& upload, Index part) const {
  const auto parts = progress_.find(upload.name());
  if (parts == progress_.end() || !parts->second.contains(part)) return false;
  const std::set<std::string>& backups = parts->second.at(part).backups;
  return backups.size() > backups.count(kNoBackup);
}

void Assembler::distribute(const UploadKey& upload, const std::vector<PieceRecord>& records,
                           store::Redundancy of_parts) {
  const bool sender_stays = of_parts == store::Redundancy::one_copy;
  const bool has_backups = !sender_stays && !spares_backups(disk_, store_, directory_, upload.parts);
  const std::vector<Member> workers = takers(directory_);
  const std::vector<Index> homes = deal_homes(directory_.workers(), upload.parts);
  std::map<Index, std::vector<PieceRecord>> by_home;
  for (const PieceRecord& record : records)
    by_home[homes[record.piece().part(upload.parts) % homes.size()]].push_back(record);
  // A request has a home's next few parts, and should not be cut up between their backups.
  const Index round = std::ssize(directory_.workers());
  const Index turn = round * std::max<Index>(1, upload.parts.count() / round / kTurnsOfBackups);
  std::vector<std::pair<std::vector<PieceRecord>, std::vector<Member>>> groups;
  for (const auto& [home, of_home] : by_home) {
    const std::vector<Member> line = line_from(home, workers, homes);
    const std::vector<Index> places = has_backups ? backup_places(line) : std::vector<Index>{0};
    std::map<Index, std::vector<PieceRecord>> by_backup;
    for (const PieceRecord& record : of_home)
      by_backup[places[(record.piece().part(upload.parts) / turn + home) % places.size()]].push_back(record);
    for (auto& [backup, some] : by_backup) {
      std::vector<Member>& own = groups.emplace_back(std::move(some), line).second;
      if (backup > 1) std::swap(own[1], own[backup]);
    }
  }
  for_each_index(std::ssize(groups), kHomesAtOnce, [&](Index i) {
    !sender_stays ? place(upload, groups[i].first, groups[i].second)
                  : place_once(upload, groups[i].first, groups[i].second);
  }).value();
}

// The backup comes first, so that it has the pieces by the time that the home tells it to let go of them.
// If the home fails, the backup takes its place: it has the part's earlier pieces too. A home that is
// named as its own backup has only the stripe to count on.
void Assembler::place(const UploadKey& upload, const std::vector<PieceRecord>& records,
                      std::vector<Member> line) {
  pb::HoldPieces as_backup, as_home;
  as_backup.set_upload(upload.name());
  as_home.set_upload(upload.name());
  as_home.set_assembles(true);
  const bool is_alone = line.size() == 1;
  if (const store::ClusterMap cluster_map(directory_.workers()); is_alone && !needs_stripes(cluster_map)) {
    if (cluster_map.wanted_tolerance() == 0 || senders_stay(upload, table_.get(upload.job_id)))
      return hold_at(line[0].name, as_home, records).value();
    throw Failure(error(Code::unavailable,
                        "blocks need two workers that are live and do not drain, and only {} is",
                        line[0].name));
  }
  for (const std::size_t backup = is_alone || spares_backups(disk_, store_, directory_, upload.parts) ? 0 : 1;
       ;) {
    as_home.set_backup(line[backup].name);
    const Status backed_up = backup == 0 ? Status() : hold_at(line[backup].name, as_backup, records);
    const Status held = backed_up ? hold_at(line[0].name, as_home, records) : backed_up;
    if (held || held.error().code == Code::invalid || held.error().message == kNoRoomForParity ||
        line.size() == backup + 1)
      return held.value();
    probe("node.pieces_went_elsewhere");
    line.erase(line.begin() + (backed_up ? 0 : 1));
  }
}

void Assembler::place_once(const UploadKey& upload, const std::vector<PieceRecord>& records,
                           const std::vector<Member>& line) {
  pb::HoldPieces as_home;
  as_home.set_upload(upload.name());
  as_home.set_assembles(true);
  for (auto worker = line.begin();; probe("node.pieces_went_elsewhere")) {
    const Status held = hold_at(worker->name, as_home, records);
    if (held || held.error().code == Code::invalid || ++worker == line.end()) return held.value();
  }
}

Status Assembler::hold_at(const std::string& worker, const pb::HoldPieces& request,
                          const std::vector<PieceRecord>& records) {
  return capture([&] {
    if (worker == directory_.self().name) return hold(request, records);
    Buffer payload;
    offload(Lane::io, [&] { payload = PieceRecord::join(records); });
    call_while_live<pb::PiecesHeld>(rpc_, directory_, worker, request, kHoldTimeout, payload).value();
  });
}

// A file or a stripe goes only with the last of its pieces. So on a short disk each part's have their own,
// and make way for that part, unless several fit into one page.
void Assembler::in_groups(const UploadKey& upload, const std::vector<PieceRecord>& records,
                          const Handle& handle) {
  if (!is_short(disk_, store_, upload.parts)) return handle(records, false);
  std::map<Index, std::vector<PieceRecord>> by_part;
  for (const PieceRecord& record : records) by_part[record.piece().part(upload.parts)].push_back(record);
  std::vector<std::vector<PieceRecord>> groups;
  for (Bytes grouped = kPageSize; const auto& [part, of_part] : by_part) {
    Bytes size = 0;
    for (const PieceRecord& record : of_part) size += record.bytes().size();
    if ((grouped += size) > kPageSize) groups.emplace_back(), grouped = size;
    groups.back().insert(groups.back().end(), of_part.begin(), of_part.end());
  }
  for_each_index(std::ssize(groups), kGroupsAtOnce, [&](Index i) { handle(groups[i], true); }).value();
}

void Assembler::stage(const UploadKey& upload, const std::vector<PieceRecord>& records, Reuse reuse) {
  Semaphore files(kFilesAtOnce);
  in_groups(upload, records, [&](const auto& group, bool) {
    const auto turn = files.acquire();
    staged_.add(upload, group, reuse);
  });
  // Their sender has heard of the drain late, and this worker may already have been called drained.
  if (directory_.self().draining)
    throw Failure(error(Code::unavailable, "worker {} is draining", directory_.self().name));
}

// A piece that contradicts a stored part must be as hard to lose as that, or a commit could take the earlier
// numbers for the only ones.
void Assembler::store_if_other_version(const UploadKey& upload, Index part,
                                       const std::vector<PieceRecord>& records) {
  const auto stored = store_.whole_copy_of(upload.bucket(), part);
  // A slab or the cut may have that number too. Beside those, pieces have parity anyway.
  if (!stored || stored->digest.size() != PieceRecord::kDigestSize) return;
  const auto permit = memory_.acquire(std::max(upload.parts.size(part), kLeastPartCost));
  const Result<Buffer> earlier = matrix::read_part(store_, upload.parts, *stored);
  if (!earlier) throw Failure({Code::unavailable, earlier.error().message});
  if (earlier->size() != upload.parts.size(part)) return;
  Buffer bytes;
  Digest digest;
  offload(Lane::io, [&] {
    PartAssembly version(upload.parts, part);
    for (const PieceRecord& record : records) {
      if (record.piece().part(upload.parts) == part) version.add(record.piece(), record.numbers());
    }
    version.add(MatrixPiece::whole(upload.parts, part), earlier->as<const double>());
    if (!version.conflicts().empty()) bytes = version.bytes(), digest = sha256(bytes.view());
  });
  if (!digest.empty()) store_part_(upload, part, digest, bytes, {});
}

void Assembler::hold(const pb::HoldPieces& request, const std::vector<PieceRecord>& records) {
  const UploadKey upload = UploadKey::parse(request.upload());
  if (!request.assembles()) return stage(upload, records, Reuse::rarely);
  std::set<Index> parts;
  for (const PieceRecord& record : records) parts.insert(record.piece().part(upload.parts));
  for (const Index part : parts) store_if_other_version(upload, part, records);
  stage(upload, records, Reuse::soon);
  for (const Index part : parts) {
    Progress& progress = progress_[upload.name()][part];
    progress.backups.insert(request.backup());
    if (progress.state == Progress::assembling) progress.state = Progress::assembling_and_more_came;
    if (progress.state == Progress::waiting) assemble_in_background(upload, part);
  }
  if (request.backup().empty()) return;
  if (request.backup() == directory_.self().name && !needs_stripes(store::ClusterMap(directory_.workers())))
    throw Failure(
        error(Code::unavailable, "worker {} has not heard of all the others yet", request.backup()));
  in_groups(upload, records,
            [&](const auto& group, bool is_short) { parity_->protect(upload, group, is_short); });
}

// If it fails the pieces stay, and the commit tries again.
void Assembler::assemble_in_background(const UploadKey& upload, Index part) {
  if (staged_.entries_of(upload, part) < upload.parts.rows(part) * upload.parts.n) return;
  progress_[upload.name()][part].state = Progress::assembling;
  scope_.spawn([this, upload, part] {
    pb::AssemblePart request;
    request.set_upload(upload.name());
    request.set_part(part);
    const auto outcome = capture([&] { return assemble(request); });
    const bool conflicting = outcome && !outcome->conflicts().empty();
    const auto before = std::exchange(progress_[upload.name()][part].state,
                                      conflicting ? Progress::conflicting : Progress::waiting);
    if (!conflicting && before == Progress::assembling_and_more_came) assemble_in_background(upload, part);
    changed_.notify();
  });
}

pb::PartAssembled Assembler::assemble(const pb::AssemblePart& request) {
  const UploadKey upload = UploadKey::parse(request.upload());
  const Index part = request.part();
  validate(is_below(part, upload.parts.count()), "a part to assemble is one of the matrix's");
  Bytes cost = std::max(upload.parts.size(part), kLeastPartCost);
  if (is_short(disk_, store_, upload.parts)) {
    const Index at_once = upload.parts.count() / (kLeastRounds * std::ssize(takers(directory_)));
    cost = std::max(cost, kAssemblyMemory / std::max<Index>(1, at_once));
  }
  if (memory_is_short()) cost = std::max(cost, upload.parts.size(part) * (kAssemblyMemory / kMaxPartBytes));
  const auto permit = memory_.acquire(cost);
  const auto charge = store_.companion<MemoryLedger>().note(upload.parts.size(part));
  const GatheredPart gathered = gather_part({rpc_, directory_, store_, staged_, digests_}, request);
  const Digest& digest = gathered.outcome.digest();
  if (digest.empty()) return gathered.outcome;

  const auto raw_digest = [](const auto& stored) { return matrix::raw_digest_of(stored.digest()); };
  if (std::ranges::count(request.stored(), digest, raw_digest) == 0)
    store_part_(upload, part, digest, gathered.bytes, gathered.checksum);
  probe(request.holders().empty() ? "node.part_assembled" : "node.part_gathered");
  std::set<std::string> holders = progress_[upload.name()][part].backups;
  holders.insert(request.holders().begin(), request.holders().end());
  release(upload, gathered.headers, holders);
  return gathered.outcome;
}

// A holder that does not hear of it keeps its pieces, and the commit finds that they agree with the part.
void Assembler::release(const UploadKey& upload, const std::vector<PieceRecord>& headers,
                        const std::set<std::string>& holders) {
  staged_.absorb(upload, headers);
  pb::ReleasePieces message;
  message.set_upload(upload.name());
  for (const Member& worker : directory_.workers()) {
    if (holders.contains(worker.name) && worker.name != directory_.self().name)
      rpc_.tell(worker.address, message, PieceRecord::join(headers), Priority::urgent);
  }
}

Index Assembler::busy_parts(const std::string& upload) const {
  if (!progress_.contains(upload)) return 0;
  return std::ranges::count_if(progress_.at(upload), [](const auto& entry) {
    return entry.second.state != Progress::waiting && entry.second.state != Progress::conflicting;
  });
}

pb::Leftovers Assembler::leftovers(const UploadKey& upload) {
  pb::Leftovers reply;
  std::map<Index, Index> staged = staged_.entries_by_part(upload);
  const std::string name = upload.name();
  reply.set_busy_parts(busy_parts(name));
  if (reply.busy_parts() > 0) {
    changed_.wait_for(kLongestPoll, [&] { return busy_parts(name) == 0; });
    staged = staged_.entries_by_part(upload);
  }
  reply.set_has_fragments(parity_->fragments().all().contains(name));
  for (const auto& [part, entries] : staged) {
    pb::Leftovers::Part& leftover = *reply.add_parts();
    leftover.set_part(part);
    leftover.set_entries(entries);
  }
  return reply;
}

pb::Arrivals Assembler::arrivals(const UploadKey& upload) {
  std::map<Index, Index> staged = staged_.entries_by_part(upload);
  const std::vector<Member> workers = takers(directory_);
  const std::vector<Index> homes = deal_homes(directory_.workers(), upload.parts);
  const std::string bucket = upload.bucket();
  pb::Arrivals reply;
  for (const Index part : store_.blocks_at_home(bucket)) {
    const auto block = store_.whole_copy_of(bucket, part);
    const auto stored = block ? matrix::StoredPart::named(block->digest, kMaxPartBytes) : std::nullopt;
    if (stored && stored->form == matrix::Form::slab) {
      reply.add_slabs(part), reply.add_slab_sizes(stored->size);
    } else if (is_below(part, upload.parts.count())) {
      reply.set_arrived(reply.arrived() + upload.parts.rows(part) * upload.parts.n);
    }
  }
  for (Index slot = 0; slot < std::ssize(homes); ++slot) {
    if (workers[homes[slot]].name != directory_.self().name) continue;
    for (Index part = slot; part < upload.parts.count(); part += std::ssize(homes)) {
      const Index due = upload.parts.rows(part) * upload.parts.n;
      reply.set_due(reply.due() + due);
      if (!store_.has_piece_of(bucket, part))
        reply.set_arrived(reply.arrived() + std::min(due, staged[part]));
    }
  }
  return reply;
}

void Assembler::serve() {
  const auto key_in = [](const auto& message) { return UploadKey::parse(message.upload()); };
  const auto in_fiber = [this](auto handler) {
    return [this, handler](const Address&, const auto& message, Buffer payload) {
      scope_.spawn([=] { handler(message, payload); });
    };
  };
  services_ = {
      rpc_.serve<pb::HoldPieces, pb::PiecesHeld>([=, this](const auto& request, Buffer payload) {
        hold(request, PieceRecord::split(payload, key_in(request).parts));
        return With{pb::PiecesHeld()};
      }),
      rpc_.serve<pb::ListPieces, pb::Pieces>([=, this](const auto& request, Buffer) {
        return With<pb::Pieces>{{}, PieceRecord::join(staged_.list(key_in(request), request.part()))};
      }),
      rpc_.serve<pb::FetchPieces, pb::Pieces>([=, this](const auto& request, Buffer payload) {
        const auto permit = fetch_memory_.acquire(kMaxPartBytes);
        return With<pb::Pieces>{{},
                                read_records(staged_, key_in(request), headers_in(payload, key_in(request)))};
      }),
      rpc_.serve<pb::AssemblePart, pb::PartAssembled>(
          [this](const auto& request, Buffer) { return With{assemble(request)}; }),
      rpc_.serve<pb::AskLeftovers, pb::Leftovers>(
          [=, this](const auto& request, Buffer) { return With{leftovers(key_in(request))}; }),
      rpc_.serve<pb::AskArrivals, pb::Arrivals>(
          [=, this](const auto& request, Buffer) { return With{arrivals(key_in(request))}; }),
      rpc_.serve<pb::AskStaged, pb::Staged>([this](const auto& request, Buffer) {
        const std::vector<Bytes> sizes = staged_.file_sizes(request.job_id(), request.upload());
        pb::Staged staged;
        staged.set_files(std::ssize(sizes));
        staged.set_bytes(std::reduce(sizes.begin(), sizes.end()));
        return With{staged};
      }),
      rpc_.listen<pb::ReleasePieces>(in_fiber([=, this](const pb::ReleasePieces& message, Buffer payload) {
        staged_.forget(key_in(message), headers_in(payload, key_in(message)));
      })),
      rpc_.listen<pb::PartsMissing>(in_fiber([=, this](const pb::PartsMissing& message, Buffer) {
        const UploadKey upload = key_in(message);
        for (const Index part : message.parts()) staged_.forget_absorbed(upload, part);
      }))};
}

std::vector<UploadKey> Assembler::needed_uploads(bool with_backups) {
  collect();
  std::vector<UploadKey> uploads = staged_.uploads();
  if (!with_backups) return uploads;
  std::erase_if(uploads, [this](const UploadKey& upload) {
    return spares_backups(disk_, store_, directory_, upload.parts) ||
           senders_stay(upload, table_.peek(upload.job_id));
  });
  return uploads;
}

void Assembler::collect() {
  std::set<std::string> names;
  for (const UploadKey& upload : staged_.uploads()) names.insert(upload.name());
  for (const auto& [name, stripes] : parity_->fragments().all()) names.insert(name);
  for (const std::string& name : names) collect(UploadKey::parse(name));
}

void Assembler::collect(const UploadKey& upload) {
  StripeFragments& fragments = parity_->fragments();
  if (are_needed(upload, table_, disk_, store_, fragments)) return;
  if (busy_parts(upload.name()) > 0) return;
  probe("node.pieces_collected");
  staged_.drop(upload);
  progress_.erase(upload.name());
  for (const auto& [stripe, held] : fragments.of(upload.name())) fragments.drop(upload.name(), stripe);
}

}  // namespace farsolve::node
