#include "job/passes/column_sums.hpp"

#include <cmath>

#include "core/validation.hpp"
#include "numeric/transposed_scaling.hpp"

namespace farsolve::job {
namespace {

constexpr Index kLongestDirectList = 8;
// Of results that an adder holds beyond one from each reader.
constexpr Bytes kMostFurtherResults = 64 * kMiB;
// A second adder has the whole branch read again, so a pause is waited out.
constexpr Seconds kBeyondAPause{2.5};
constexpr Lateness::Rule kLateAdder[]{{2, 2, kBeyondAPause}};

template <class Columns>
Buffer merge_columns(Index n, std::span<const With<wire::InputRead>> results) {
  Columns all(n);
  for (const auto& one : results) all.add(Columns::decode(n, one.payload));
  return all.encode();
}

// A worker reads the parts of its plan, but for orphans, and the orphans that name it.
wire::InputPass request_for(const wire::InputPass& of_branch, std::span<const PlacedPart> parts,
                            const Reading& reading) {
  wire::InputPass request;
  request.set_epoch(of_branch.epoch());
  request.set_task(of_branch.of_each());
  request.add_workers(reading.reader);
  std::set<Index> wanted;
  for (const Index place : reading.parts) {
    const PlacedPart& part = parts[place];
    wanted.insert(part.block.index());
    if (part.planned_for != reading.reader)
      *request.mutable_orphans()->add_parts() = encode({part.block, {reading.reader}});
  }
  for (int part = 0; part < of_branch.planned_for_size(); ++part) {
    if (of_branch.planned_for(part) == reading.reader && !wanted.contains(part))
      request.mutable_orphans()->add_parts()->mutable_block()->set_index(part);
  }
  return request;
}

}  // namespace

With<wire::InputRead> sum_columns(Peers& peers, Index n, std::vector<PlacedPart> parts,
                                  wire::InputPass request, const Buffer& payload) {
  request.set_of_each(request.task());
  request.set_task(wire::InputPass::ADD_UP);
  std::map<WorkerId, std::vector<const PlacedPart*>> by_reader;
  for (PlacedPart& part : parts) {
    std::ranges::stable_partition(part.readers, [&](WorkerId one) { return one == part.planned_for; });
    request.add_planned_for(int(part.planned_for.value_or(-1)));
    const auto reader = std::ranges::find_if(part.readers, [&](WorkerId one) { return !peers.is_lost(one); });
    by_reader[reader == part.readers.end() ? peers.self() : *reader].push_back(&part);
  }
  std::vector<WorkerId> readers;
  for (const auto& [reader, own] : by_reader) readers.push_back(reader);
  // The first is this worker's. Only within a branch does a reader show as late.
  std::vector<std::vector<WorkerId>> branches{{peers.self()}};
  for (std::vector<WorkerId>& branch : branches_of(peers, readers)) {
    if (branch.size() > 2 && std::ssize(readers) > 2 * kLongestDirectList) {
      branches.push_back(std::move(branch));
    } else {
      branches[0].insert(branches[0].end(), branch.begin(), branch.end());
    }
  }
  if (branches[0].size() == 1 && branches.size() > 1)
    branches[0].insert(branches[0].end(), branches.back().begin(), branches.back().end()),
        branches.pop_back();

  std::vector<With<wire::InputRead>> results(branches.size());
  Lateness lateness(std::ssize(branches), kLateAdder);
  for_each_index(std::ssize(branches), std::ssize(branches), [&](Index i) {
    wire::InputPass of_branch = request;
    for (const WorkerId reader : branches[i]) {
      for (const PlacedPart* part : by_reader[reader])
        *of_branch.mutable_orphans()->add_parts() = encode(*part);
    }
    if (i == 0) return void(results[i] = add_up_branch(peers, n, of_branch, payload));
    // An earlier release refuses the task, and then this worker adds up for it.
    const auto ask = [&](WorkerId adder) {
      return results[i] = peers.call_revocably<wire::InputRead>(adder, of_branch, payload).value(), Buffer();
    };
    const std::array adders{branches[i][0], branches[i][1], peers.self()};
    peers.ask_any(adders, {kBeyondAPause, kUntilDone, &lateness}, ask).value();
    lateness.note_answer();
  }).value();
  return combine(request.of_each(), n, results);
}

With<wire::InputRead> add_up_branch(Peers& peers, Index n, const wire::InputPass& request,
                                    const Buffer& payload) {
  validate(request.of_each() == wire::InputPass::EQUILIBRATE ||
               request.of_each() == wire::InputPass::MEASURE_COLUMNS,
           "only what is found of columns is added up");
  std::vector<PlacedPart> parts;
  for (const auto& part : request.orphans().parts()) parts.push_back(decode(part, peers.size()));
  const Bytes size = n * numeric::ColumnSizes::kEncodedBytes;
  std::map<Index, With<wire::InputRead>> replies;
  const auto read = [&](const Reading& reading) {
    auto reply =
        peers.call_revocably<wire::InputRead>(reading.reader, request_for(request, parts, reading), payload);
    // An earlier release reads all that is in its plan, so it cannot stand in beside its own reading.
    if (reply.value().message.parts_size() != std::ssize(reading.parts))
      throw Failure(error(Code::unavailable, "{} read other parts too", peers[reading.reader].name()));
    replies[reading.number] = std::move(reply).value();
  };
  const Hedging hedging =
      hedging_of_sums(parts, size, std::max(kLongestDirectList, kMostFurtherResults / size));
  std::vector<Reading> readings = read_hedged(peers, parts, hedging, read);
  std::ranges::sort(readings, {}, &Reading::parts);
  std::vector<With<wire::InputRead>> results;
  for (const Reading& reading : readings) results.push_back(replies.at(reading.number));
  return combine(request.of_each(), n, results);
}

std::vector<std::vector<WorkerId>> branches_of(const Peers& peers, std::span<const WorkerId> workers) {
  std::map<Index, std::vector<WorkerId>> sites;
  for (const WorkerId worker : workers) {
    if (worker != peers.self()) sites[peers[worker].site()].push_back(worker);
  }
  const Index longest = std::max<Index>(kLongestDirectList, std::ceil(std::sqrt(peers.size())));
  std::vector<std::vector<WorkerId>> branches;
  for (const auto& [site, of_site] : sites) {
    const Index size = std::ssize(of_site), first = std::ssize(branches);
    const bool direct = site == peers[peers.self()].site() && size <= longest;
    const Index count = direct ? size : ceil_div(size, longest);
    branches.resize(first + count);
    for (Index i = 0; i < size; ++i) branches[first + i % count].push_back(of_site[i]);
  }
  return branches;
}

With<wire::InputRead> combine(wire::InputPass::Task task, Index n,
                              std::span<const With<wire::InputRead>> results) {
  if (results.size() == 1) return results[0];
  With<wire::InputRead> combined;
  for (const auto& result : results) combined.message.mutable_parts()->MergeFrom(result.message.parts());
  offload(Lane::compute, [&] {
    if (task == wire::InputPass::EQUILIBRATE)
      combined.payload = merge_columns<numeric::Equilibration>(n, results);
    if (task == wire::InputPass::MEASURE_COLUMNS)
      combined.payload = merge_columns<numeric::ColumnSizes>(n, results);
  });
  return combined;
}

}  // namespace farsolve::job
